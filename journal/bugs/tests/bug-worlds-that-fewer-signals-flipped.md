# Pinned worlds flipped when edges stopped sending halves of records

Status: open

**How it showed.** Edges no longer send [four signals at each call's end](../../decisions/operations/records-without-keepers.md), and ping a far edge when media stops. That shifts every later random draw of a simulated world.
Three worlds broke a promise on their own seeds, and three tests of known issues no longer showed theirs. Each is an old weakness, which fails about as often at `61ee3f41`:

| world | on its own seed | seeds that fail at `61ee3f41`, and with the change |
|---|---|---|
| `admitted-as-its-edge-fails` | a call that is admitted 30 ms before its edge is cut off has a gap of 210 ms ([known](../admission/bug-admitted-as-a-fault-begins.md)) | 8 and 4 of 41 |
| `trickle-behind-the-gate` | video stops for over a second ([known](bug-worlds-that-longer-notes-flipped.md)) | 2 and 2 of 24 |
| `turned-to-a-dead-standby` | a call that is admitted 40 ms after its link has narrowed has a gap of 207 ms | 6 and 6 of 200 |
| `stranded-on-a-slow-path`, seed 3 | it passes now | 9 and 3 of 160 |
| `guests-on-a-link-that-was-lossy`, seeds 136 and 155 | they pass now | not counted again; 2 of 300 break admission, and 2 recovery |

The second column of figures is of programs that also had other changes made since `61ee3f41`. Only the first three rows' flips were seen in one that had this change and few others.

**Tried.** Nothing. The first world is on the list of known issues. The next two pass on their own seeds again and have left it, but their bugs stay open.

**Tests.** `video_mostly_flows_behind_that_gate` is a [test of a rate](../../decisions/testing/judging-a-change-by-rates.md), since a third of that world's nudges fail. Beside it is `known_issue_video_stops_for_a_second_behind_that_gate`.
That test, `known_issue_a_call_is_slowed_on_some_seeds_of_that_world` and the two of the last world now try other seeds if their first passes, so that a change of timing does not flip them.
