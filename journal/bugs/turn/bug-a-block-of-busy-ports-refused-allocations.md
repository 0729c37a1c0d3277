# A block of busy ports makes a TURN server refuse clients while most ports are free

Status: mended.

**Found by** a tester of the fixes to the TURN server, on real processes. It came with `425500c1`.

**How it showed.** Another program held 200 consecutive ports of a range of 1,000, which the manual forbids. Of 200 Allocates, 43 got 508, and 38 in a second run. With 0.3.0 none did.

**Cause.** `Ports::take` walks upwards from one random place, and gives up once 32 ports have failed to open. Those are now neighbours, where 0.3.0 drew each afresh.

**The tester proposed:** Draw a new place after each failure.

**Fix.** Each try begins at a new random place.

**Tests.** `a_block_of_ports_that_another_program_has_refuses_nobody`. Among the findings' cases: `mended_turn/room.py busy-block`.
