# A relay behind a starved link kept its lease without a denial

Status: mended

**How it showed.** In a story of three relays, one had a single link left. That was full of calls, and narrowed from 20 Mbit/s to between 0.5 and 0.8. When a publisher's wait was over, the relay lacked the change and still had its lease.
It would admit a denied user, while `deny` says that the relays which it has not reached start no calls. At 1 Mbit/s and more the story held, as it did on an idle link that lost up to 70%.

The command also gives the directory to each relay that answers it, so this needs a relay that the operator can't reach either. The change is not lost: it arrives when the link has room.

**Cause.** A lease was renewed while link state showed a way to half of the voters. Link state goes ahead of media, but the directory goes behind it. So a relay can be within reach and not be told.
The same can befall one at the end of several hops that each [take long to announce](bug-paced-announcements-outlasted-deny.md).

**Fix.** Each site's link state names the newest directory at that site. A relay renews its lease only while half of the voters are within reach, at sites that name nothing newer than its own.
More than half hold a confirmed change, so a relay that lacks one can't count that many. Siblings tell their leader what they hold, also ahead of media, since the leader may be the one that is starved.

The version is not signed by the publisher, so a stolen relay can lie about it. That costs [only its own vote](bug-one-relay-cost-its-sites-votes.md), unless it writes its site's link state, in which it could already say that the links are down. Its siblings forget the lie 3 s after it is last told.
It can also leave a change out, and so lend its site's votes to a starved relay. Admitted calls never depend on a lease.

**What it cost.** A relay that lacks a directory for over 2 s after most voters' sites have it starts no calls until it has it, even if the change denies nobody. Each change makes every site send two to four more LSAs.
LSAs and deltas are about 10 bytes longer, and each relay sends its leader one more small signal a second. A site whose leader runs an older program names no directory, and counts as before.

**Tests,** in `crates/core/relay/tests/stories/spread.rs`: `a_relay_behind_a_starved_link_keeps_no_lease_without_a_change`, `a_relay_that_is_told_nothing_loses_its_lease_until_it_has_the_change` and `a_false_version_costs_only_the_thiefs_vote`.
`a_relay_that_sees_a_denial_only_in_link_state_starts_no_call`, in `crates/runtime/cli/tests/fleet/returning.rs`, runs real relays.
