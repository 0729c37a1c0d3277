# A crash overfills full links whose hosts stall

Status: open

**How it showed.** In the story `full_links` of [the check from outside](../../history/what-the-outside-check-broke.md), ten video calls fill their links, and a site's leader crashes as callers surge.
Over a second later, admitted calls still had slow or lost video. In the run whose logs were read, relays were stalling for 20 to 42 ms.

**Cause.** Not traced. A simulated likeness breaks promise 4 too, if its hosts stall, and the judge then blames an overfilled link. Probably replays and what each stall releases need more room than a full link of 20 Mbit/s has.

The story first failed just after [the brake for video](bug-deep-queue.md) was added. But the likeness fails about as often without that. Of 20 seeds, so many broke the promise:

| what stalls, and for how long at most | before the brake | with it | with the later fixes too |
|---|---|---|---|
| relays, 45 ms | 2 | 0 | 0 |
| relays, networks and callers, 45 ms | 0 | 2 | 1 |
| relays, 70 ms, and networks, 80 ms | 12 | 15 | 10 |

That does not rule out an effect that only real processes show.

**Tried.** Nothing. More headroom on thin links might mend it.

**Test.** `known_issue_a_crash_overfills_full_links_whose_hosts_stall` in `crates/testing/sim/tests/degraded`.
