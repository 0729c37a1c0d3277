# The check from outside said "all held" while all four promises broke

Status: mended.

**How it showed.** At `84367a9` a whole run passed. Separate recorders then broke each promise on the same program, and made-up records with a broken promise passed its judge.

**Cause.** It excused too much, and did not try enough.

| it | now |
|---|---|
| noted one congested link, one slow link and one starved relay as several faults | they are single, and no story can excuse a congested link |
| let any one packet end a gap, and passed 50% loss with no fault | media must flow, and with no fault 1% at most is lost |
| passed a party that was admitted and then refused | it fails |
| did not judge a denied call's messages, sent none to a receiver without state, and never looked at `settled` | it does all three |
| gave the harm from a fault in a full fleet as a figure, and did not count the calls admitted | both are claims |
| cut a returning relay off for 1.5 s, just under its timeout | also for 35 s, and with its neighbours paused for 12 s |
| stepped a clock only under a running relay | also starts one with a wrong clock |
| mended a cell by hand, and passed | that fails |
| had been loosened: for etcd on a full disk, a path of 385 ms, an old state file, and how many calls leave a congested link | the first two are as they were first written. What is said from an old state must come whole and in order, or not be acknowledged. Where 8 calls must leave, 12 may, and not 24 |
| left out `power_cuts` silently | a story that can't run is listed, and the run does not pass |
| had no WebRTC party and no page, and never cut a relay from other relays | it has 42 more stories |

A ping's echo is still not counted as an answer to a forged token. A ping carries no token, and anyone may send one.

**What it cost.** A whole run takes a quarter of an hour, and not seven minutes. It no longer passes: [its page](../../../tests/outside/README.md#the-verdicts) says why.

**Test.** The stories `blind_spots` and `sabotage` give the judge records that it must fail. On the program of `84367a9` each of the other new stories failed, but for
`behind_a_firewall`, which was known to hold, and `turn_on_four_lanes`, which needs a race.
