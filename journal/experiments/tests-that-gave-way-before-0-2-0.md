# Tests that gave way before 0.2.0

Between `61ee3f41` and `cc437d93`, 21 changes were made to tests, judges and worlds. A tester who had written none of them examined the 13 that were not shown to be as strict. The verdicts are model-labelled.

"Run" means once, on a busy machine, at `523951eb` or just after. "In the suite" means that the tester read the test, and that it passed in the whole suite at `523951eb`.
The other eight rows repeat an earlier summary: their commits were neither read again nor run. [Later changes](tests-that-changed-after-0-2-0.md) have their own entry.

| | commit | what gave way | verdict | checked |
|---|---|---|---|---|
| E1 | `3236726c`, `6772b6fe`, `cc437d93` | `far-apart`'s own seed became an expected failure | **already restored:** the same seed and limits, as a plain test. It passes by timing alone, and a search of seeds shows its bug | in the suite |
| E2 | `cc437d93` | two tests were deleted with their fixes | **already restored,** unchanged: `a_refused_party_that_joins_again_…` and `a_cell_that_can_confirm_nothing_…` | in the suite |
| E3 | `f1937e22` | a socket's reader closes 0.5 s later | **restored, and fails:** [a line comes twice](../bugs/connect/bug-a-line-comes-again-if-its-socket-closes-at-once.md) | run, with a control |
| | | parties ask for a window of 256 | **restored for one story, and fails:** [the end is late](../bugs/call-control/bug-a-backlog-in-the-default-window-delays-the-end.md). The others are **still looser.** In their earlier form `parties` and `slow_readers` fail, and `state_files` passes | run, with a control |
| | | a reader pauses for 1 ms, not 10 | **still looser.** The earlier form fails: a line now waits for the last to be read, so 2,016 pauses outlast the 15 s allowed | run |
| | | the claims of P60 and P61 were reversed or relaxed | **kept as expected failures** in the caller's stories, but not on real processes | the commit was read |
| E4 | `2ecbc66e` | no gap on six seeds became a quota of 12 in 48 | **kept as an expected failure:** `known_issue_audio_stops_on_a_link_…` begins with those six, at the same limit. Seeds 1 and 5 fail, with 1.4 and 1.2 s. The quota, which guards the first fix, is still looser | run |
| E5 | `bf28415b` | eleven seeds of a fall in MTU became a quota of 4 in 48 | **restored, and passes.** The quota stays, for its further seeds | run |
| E6 | `9b173b35` | two worlds became expected failures, and three tests search seeds | `trickle-behind-the-gate` is **restored, and passes.** `admitted-as-its-edge-fails` is **kept as an expected failure,** on the same seed and check. The searches were expected failures before, and assert the same | the first was run; the rest in the suite |
| E7 | `59b2764a` | two worlds changed places on the list of expected failures | **restored.** Both must pass on their own seeds, and each has [a new search that fails](../bugs/tests/bug-pinned-worlds-break-promises.md). `late-behind-a-replay` breaks promise 4 on 5 seeds of 18, and `late-on-a-long-backup` promise 1 on 4 of 12 | run |
| E8 | `f72049da` | the judge leaves out what a last mile lost or held | both worlds that it let pass are **expected failures by the gap that was heard,** one of them anew. The judge is **still looser** for a relay that overfills a downlink | the new test was run. The judge's rules were read, not its code |
| E9 | `4b6942f1` | `sim-big-relays` has another model and smaller sites | reasons were given, but no comparison | not examined |
| E10 | `aceafa45` | a packet that the load generator held is lost, not late | argued; the first runs were not repeated | not examined |
| E11 | `042eaca7` | a fault's loss is capped at the call's | argued as a correction | not examined |
| E12 | `482d8e93` | a search for an overloaded sibling was dropped | it later held on 698 seeds | not examined |
| E13 | `7f5a6a3d` | the planet's surge no longer expects promises 1 and 4 | argued: neither was exercised | not examined |
| E14 | `a21f7652` | one allocation in 200 WebRTC frames became one in 20 | **replaced, at one in 200,** as below. Nobody else has read the replacement | both forms were run |
| E15 | `255d55f5` | the mailbox left the site that is cut off | **restored, and fails:** [the hang-up waits](../bugs/call-control/bug-a-hang-up-waits-for-a-mailbox-that-is-cut-off.md). The records are right under that fault | run |
| E16 | `7bbfd4d3` | churn has four cores | **still looser** in its load, with the same assertions. [Its bug](../bugs/admission/bug-an-idle-relay-on-a-busy-host-refuses-calls.md) is mended, with a test in virtual time | read |
| | `a5e36b0b` | the satellite's calls go one at a time | **restored outside `scripts/test`, and passes:** set `TOGETHER=1` for `satellite.test.mjs` | run |
| | `75cff786` | a refused call is placed again | **restored outside `scripts/test`, and passes:** `tests/stacks/run --once`. The long forms still place four calls at a time, not all | the short form was run |
| | `8a87d679` | on radio links the offerer takes the manual's extra step | **still looser.** `bare-offer.mjs` with `ONLY_EDIT=1` leaves the step out and is expected to fail, but has no radio link | read |
| E17 | `5e900bb6`, `3aad8abb`, `bbe2fc85` | seeds of expected failures moved | they still showed their bugs | not examined |
| E18 | `3ee13345` | four expected failures became plain tests | **found as strict:** the same seeds and assertions, which must now hold. `far-apart`'s bug has a search, and the MTU world's is mended. **No test shows the other two open bugs,** of `moved-twice` and `one-gateways-loss` | in the suite; the MTU's was run |
| E19 | `3181d173` | starvation was made harsher | it looked as strict | not examined |
| E20 | `3ee13345`, `0affea4b` | a quota at a lossy relay, and no cold starts | put back by `4b50c5f2` and `b3b725bd` | not examined |
| E21 | `21076792`, `9cefd5df` | `short-calls` has 89 calls for each relay, not 300 | the replacement is not as strict. **Restored** as `short-calls-on-few-relays.toml`, which in the simulator refuses no call, but is offered only 44,298 of the 45,000 that it expects, and so fails. [Neither has passed in the lab](../decisions/mailbox/fewer-and-fuller-batches.md) at full size | run in the simulator only |

## The test of allocations was wrong

Its earlier form compared ten seconds of few frames with the next ten of many, and allowed 350 more allocations. It fails, with 535.
But the next ten seconds cost 532 more with no more frames at all, since periodic work varies. The replacement compares the same ten seconds in two worlds that differ only in their frames.
There, 70,000 more frames cost 3 allocations, and the limit is 350 again.
