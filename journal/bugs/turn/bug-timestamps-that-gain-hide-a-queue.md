# Through TURN, timestamps that run ahead hide a queue that the client's answers show

Status: open

**Found by** a tester, on real processes.

**How it shows.** A client answers checks as pion does, and its uplink gets a queue of 0.7 s. Its timestamps step ahead by 1 s, or run fast by as much as the queue grows. All that it sends is delivered late, as in 0.2.0. It is also sent nothing, which is new since then.

**Likely cause** (`turn/src/overlay/last_mile.rs`). The part of the RTT that timestamps do not show is put on the downlink.

**Why it is open.** A step could be noticed. But a queue that grows as fast as the timestamps gain looks just like one on the downlink, which must cost the client nothing that it sends. No fix has been tried.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `turn/turn_cases.py step` and `fast`.
