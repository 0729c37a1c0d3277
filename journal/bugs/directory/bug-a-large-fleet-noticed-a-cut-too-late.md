# A large fleet noticed a cut later than `deny` allowed for

Status: mended

**How it showed.** `deny` waited 4 s, and then said that the relays which it had not reached start no calls. That leaves them 2 s to notice their cut, and 2 s for their leases.
With no calls across the cut, 30 sites of 80 took 3 s to notice it, and 20 relays of a site of 48 took 5.75 s. For the difference they could admit a denied user.

**Cause.** Each relay has a fixed budget of probes, and LSAs are rarer with more sites. So an idle trunk is tried less often in a larger fleet.

**Fix.** The publisher works its wait out from the directory, by the same constants.

**What it cost.** In a large fleet, `deny` and `publish` return later whenever some relay is not reached: after 19 s with 140 sites of 60 relays, to which [its announcements](bug-paced-announcements-outlasted-deny.md) add 3 s. The change is in force no later. A fleet of a few small sites still waits 4 s.

**Test.** `relays_of_a_large_fleet_notice_a_cut_within_the_time_that_a_publisher_allows`, in `crates/core/relay/tests/stories/spread.rs`.
