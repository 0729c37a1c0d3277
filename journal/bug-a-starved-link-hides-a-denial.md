# A relay behind a starved link keeps its lease without a denial

Status: open

**How it showed.** In a story of three relays, one had a single link left. That was full of calls, and narrowed from 20 Mbit/s to between 0.5 and 0.8. When a publisher's wait was over, the relay lacked the change and still had its lease.
It would admit a denied user, while `deny` says that the relays which it has not reached start no calls. At 1 Mbit/s and more the story held, as it did on an idle link that lost up to 70%.

The command also gives the directory to each relay that answers it, so this needs a relay that the operator can't reach either. The change is not lost: it arrives when the link has room.

**Cause.** A lease is renewed while link state shows a way to half of the voters. Link state goes ahead of media, but the directory goes behind it. So a relay can be within reach and not be told.
The same can befall one at the end of several hops that each [take long to announce](bug-paced-announcements-outlasted-deny.md).

**What is left to try.** No fix has been tried. Link state could carry each site's serial, and a relay that sees a greater one from half of the voters would stop renewing. Or a lease could be renewed only by answers.

**Meanwhile,** a denial is sure to be in force everywhere only if the command reports no relay that it did not reach.

**Test.** `known_issue_a_relay_behind_a_starved_link_keeps_its_lease_without_a_change`, in `crates/core/relay/tests/stories/spread.rs`.
