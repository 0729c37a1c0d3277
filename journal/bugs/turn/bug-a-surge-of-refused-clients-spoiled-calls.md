# A surge of refused TURN clients spoiled admitted calls

Status: partly mended.

**Found by** offering a lane twice the calls that it admits, and then a surge: `meshline bench peak one-surge-turn --calls 1300`. These are single runs of development builds, with no fault.

| client | calls dialled in 21 s | admitted | usable, % |
|---|---|---|---|
| the library | 14,900 | 691 | 100 |
| WebRTC | 5,600; 12,400 | 583; 552 | 100 |
| WebRTC with video | 14,800 | 409 | 100 |
| TURN | 3,950; 8,400 | 479; 511 | **83; 70** |

**How it showed.** Promise 4 broke. The lane was 100% busy and read 70%, since the time of refused calls is excused. Its backlog grew by 50 ms a second, until it suspended 17 to 32% of the admitted calls.

**Cause.** A new TURN client checks twenty times a second, and one that is refused goes on until it gives up. Its checks were parsed, paired and posted in the same queue as media: 20,000 signals a second, beside 48,000 packets.

**Fix.** Once a turn leaves TURN's socket unread with a wait of 40 ms, the next drops the checks of each client whose user has no call at the relay. A client that has sent data to a peer outside the fleet is spared.
The first run then kept 100% of 544 calls, and every promise. The second, with four times the calls offered, kept **94%** and still broke promise 4.

**What is left.** That second run was not traced. The lane was 99% busy, probably with reading the checks that it drops. A filter could drop those in the kernel too.

**What it costs.** While a lane is that far behind, no new call begins at it by TURN. Nor does one that flees a dead relay by another pair.

**Tests.** `new_parties_of_turn_give_way_before_anything_of_a_call_does` and `a_new_partys_checks_are_dropped_unread_and_not_those_of_a_call`. The simulator's TURN server has no gate, so only that row shows the whole. Expected to fail: `peak/at_peak.py surge`, which runs that row and needs a release build on quiet cores.
