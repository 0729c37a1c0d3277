# Slack by default

**The problem.** The lanes of a lone or large site admitted calls up to 74% busy. A rented core can slow by a third for seconds, and [that spoiled most of their calls](../../bugs/admission/bug-a-slow-core-spoils-most-calls.md) with no fault.

**The choice.** Every lane keeps time for 41% more work, where it kept 20%. So none admits beyond 62%, which a core with two thirds of its speed still carries. Sites of two and three relays refuse at 44% and 59%, as before.

| option | why not |
|---|---|
| Lower `most_busy` to 0.75 | it would also cut sites of two, which have slack already, and the room for guests |
| Count set-ups as busy | anyone can cause them, so a stranger could close a relay. At 0.6% of the calls each second they are little work. In a rush a lane so still runs above 62% |
| A reserve that follows the host's measured variation | not built |

## What it gains and costs

In the simulator, one relay at a tenth of a real one's speed, in three runs each:

| | 0.3.0 | with slack |
|---|---|---|
| WebRTC audio calls admitted | 73 to 74 | 61, or 17% fewer |
| with a quarter of them video | 58 to 59 | 49 to 52, or 14% fewer |
| those that stay usable when the core slows by a third for 3 s | 90%, with gaps of 1.1 to 1.5 s | 100%, with none over 54 ms |

On real processes, on a crowded machine, two lone edges admitted 976 and 983 TURN calls without it, and 781 and 801 with it: 19% fewer. Five stalls of 110 ms then left 100% usable, and not 72% or 1%.

## Two tests that assumed the old limit

Each now names the fullness that it had, by `most_busy`, and keeps its calls, faults and bars.

| test | with the new default |
|---|---|
| `one_big_edge_dies_unnoticed_by_the_calls_of_siblings_that_use_all_their_cores` | refuses 6 calls of 7,059, where it allows none |
| `at_twice_the_work_whole_calls_give_way_and_the_rest_stay_usable` | keeps 30 to 36% of WebRTC calls, where it asks for 35% and 0.3.0 kept 37 to 43% |

The second leaves a relay half of what its admitted calls use, so a relay with slack is left a smaller core, and has more refused callers redialling on it. With 61 calls and no redials both versions keep 43%.
That shows something which is still wrong: an overloaded lane goes on answering the checks of new WebRTC calls, and suspends admitted ones to pay for it.
