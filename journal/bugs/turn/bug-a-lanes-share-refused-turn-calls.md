# A relay with several lanes refuses TURN calls for which it has room

Status: partly mended.

**Found by** a tester of the fixes to the TURN server, on real processes. It came with `1d28bf7c`.

**How it showed.** Each site had two relays, and no fault.

| relays | calls | `1d28bf7c` | 0.3.0 |
|---|---|---|---|
| 100 Mbit/s, 8 lanes | `v5000`, one at a time on an idle fleet | 10 of 10 got 508 | none did |
| the same | 12 with `v2500`, which take 77% of a relay | 7 got 508, with 32% reserved | none did |
| 1,000 Mbit/s, 16 lanes | 60 with `v5000` | the 59th got 508, with 73% reserved | none did |

With one lane, none of the calls of the last two rows was refused.

**Cause.** `is_full` (`edge/src/balance.rs`) compares a lane's load with that lane's share of the relay. A call that does not fit was excused because it can move, and a TURN call no longer is.
`Room` adds up all lanes, so it passes the checks of a call that its lane then refuses.

**The tester proposed:** Judge a TURN call by the whole relay's load.

**Fix.** A lane that is one of several judges a TURN call as 0.3.0 did. `Room` still steers ICE by the whole relay's load. So clients without ICE can again overfill a relay of several lanes.

**Left.** In one run on one core, none of the 12 calls was refused, but 1 of the 10 large ones still was. That was not traced, and another tester saw the same with 0.3.0. A lane does still refuse for its share while a sibling is not ready, as in 0.3.0.

**Tests.** `a_relay_of_many_lanes_admits_the_calls_that_it_has_room_for` in the simulator. Among the findings' cases: `mended_turn/room.py lanes`.
