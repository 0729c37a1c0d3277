# A relay with several lanes refuses TURN calls for which it has room

Status: open.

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

**A possible fix.** Judge a TURN call by the whole relay's load.

**Test.** Among the findings' cases: `mended_turn/room.py lanes`.
