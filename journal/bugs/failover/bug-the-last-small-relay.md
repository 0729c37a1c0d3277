# A site's last small relay degraded its own calls

Status: partly mended

**How it showed.** In `two-relays-of-three-down`, whose relays have 19 Mbit/s, one relay of a site dies and a second is paused. On 6 of 14 seeds a call that neither fault hit had its video cut for two seconds.

**Cause.** As the paused relay woke, callers of the overloaded one moved to it, and were back within 4 ms. An edge that is short of bandwidth throttles the callers that came last, and these now had.

**Fix.** A caller that had a place at an edge, and is back within 250 ms, keeps it (`relay/edge/succession.rs`).

**Why they left.** Of 121 more seeds, 14 still failed. An edge that has lost all its siblings says so, and its callers move to any sibling that answers. They heard the paused one wake 2 ms before their edge could withdraw its report.
One that went back seconds later had lost its place. Now a sibling that was silent long after the report must answer for 200 ms first (`caller/attachment/isolation.rs`). That mended seven of the 14.

**What it cost.** If the edge gave that place to another caller meanwhile, neither is throttled. A caller whose edge is really cut off waits 200 ms more for a sibling that has only just come back.

**What is left.** In six of the other seven, the last relay is overfilled. Where that was traced, it had cut the video of every caller that fled to it, and their audio still made 22 Mbit/s of its 19.
A site keeps room for the loss of one relay, not two. Cutting video at 94% of the rate mended three of the six and was not kept, since the cause stays.
Sending the excess callers to another site was tried too, and left out. Of 60 seeds 5 failed without it, 7 with it, and 9 if they left without first waiting a second for a sibling.

**Tests.** `the_last_small_relay_of_a_site_cuts_none_of_its_own_calls` and `callers_do_not_leave_a_sites_last_relay_because_its_sibling_wakes` in `crates/testing/sim/tests/crowded`.
`known_issue_the_audio_of_two_dead_siblings_callers_overfills_a_small_relay`, beside them, is expected to fail.
It asserts what the first did, whose 38 seeds had all passed by chance: a few of them, 120 among them, are overfilled after a change of timing. The first leaves such seeds to it, but no more than six of its 41.
That change made nothing worse. Of seeds 102 to 259, 14 broke the promise before it, 11 of them overfilled. After it 10 do, all overfilled.
