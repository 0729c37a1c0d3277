# Fewer and fuller batches, and who waits

## The problem

A proxy had eight workers, each with one small batch in flight, and read everything from all three nodes. etcd's cost is mostly for each transaction, so 120 calls a second already took three cores.
Its queue was first come, first served, so an overloaded cell began many calls and finished few. The benchmark stored only fragments, which a healthy call never does.

`meshline bench store` now replays the mean call of `61ee3f41`: 6 puts and 16 fetches, within 2.5 s. One party in 16 says four times as much, and one call in 20 stores a message.
Callers retry as the library does, and give up a call that has not begun within 3 s. Every answer is checked, and every call is read back. No run had a wrong answer, or left a call that had begun.

## Old and new

In turn, for 15 s each, with the stores on four cores of a 32-core EPYC. **Its host was short of processor time in the first two rounds, and a little in the third.** Each figure is calls finished a second, and p99 in ms.

| round | `61ee3f41`, offered 500 | offered 1,000 | now, offered 1,000 | offered 2,000 |
|---|---|---|---|---|
| 1 | 83; 3,119 | 57; 6,361 | 822; 2,185 | 732; 3,719 |
| 2 | 258; 1,868 | 75; 4,760 | 996; 216 | 1,108; 3,432 |
| 3 | 481; 363 | 132; 4,690 | 1,000; 63 | 1,943; 334 |

## Each change by itself

One change was taken out, and 2,000 calls a second offered. The host's speed varied threefold, so only a run that had the whole design beside it shows anything.

| without | finished | the whole design, at the same time |
|---|---|---|
| several batches in flight | 1,312 | 1,943 |
| asking the third node only when the second is slow | 626 | 732 |
| `GOGC=300` | 1,069 | 1,108. On a busy machine, once: 1,258 against 1,948 at 400 |
| one key for each party | 286 | not run; `61ee3f41` then did 83 |
| reading one range for a known call, in place of four | 758 | not run; `61ee3f41` then did 258 |
| all of the last four | 564 | not run; `61ee3f41` then did 481 |

## Overload

Requests wait at the proxy in three queues: parties with unread mail, calls that have begun, and new calls. A new call's first write gets the room that is left.
We chose silence over a reply that says "busy": released callers and edges could not decode one, and all callers already back off.

| tried | what happened |
|---|---|
| first fetches in one queue, until their 3 s ran out | each was served late and three times. Of 50,000 calls that began, 13,600 had one party give up |
| **shedding what is 300 ms old in a long queue** | kept. Its caller is about to ask again anyway |
| a cheap count of a stranger's keys, to find those with mail | it cost half as much as a check, and strangers outnumbered checks. Without it, and with a looser limit of the next row, 25,400 calls were finished, and not 21,400. Dropped: a stranger's tries reach the proxy that stored its mail |
| a limit on how fast admissions may rise ("Drop the limit on the rise of admissions" removes it) | we had guessed that waits of 5 s came from swings. They were second parties that waited to be let in. It halved the median wait, and finished 7% fewer calls |

Those were single runs on two busy cores. Two runs on the large machine had a surge of 30 s, between stretches of 1,000 calls a second:

| version | its limit then | offered | finished in the surge | p99, 10 to 15 s after it |
|---|---|---|---|---|
| with the count | 1,930 | 7,500 | 1,456 (75%) | 3.5 s |
| final, on the slow host | about 950 | 6,000 | 925 | 0.66 s, as before the surge |

**So a cell is not back to normal within 5 s, but in about 10.** The surge's callers go on trying for 3 s, and the calls that got in last are then still to be finished. On two busy cores, three times the limit left 75 to 80% of it.

## Far cells

With six batches in flight and one second node, `control-chaos.toml` missed two bounds: a median acknowledgement of 354 ms, and 3,934 messages while away.
A proxy now has one more batch in flight for each 5 ms to its farthest node, and asks both others at once when a batch is small. The next run met all seven: 234 ms and 6,601. It had 32 cores, and the first had 24.

| scenario | valid | result |
|---|---|---|
| `big-relay.toml` with 10,000 calls, before that change | no | median 1.9 s. 25 messages came after the time for collecting, and none was lost |
| the same, after it | no | the host was so slow that only 1,463 calls were admitted |
| `short-calls.toml` with `count = 1000` | yes | 1,014 calls a second through the leader's crash, none refused; median 101 ms; promise 3 held |
| with calls of 2 s at four sites | yes | 610 a second. The relays refused 12,530 |

`short-calls.toml` has not been run at its full 1,600. Neither its 1,500 calls a second, nor 0.5 s for `big-relay.toml`, has been shown.
