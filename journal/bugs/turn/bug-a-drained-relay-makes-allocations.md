# A drained relay still makes TURN allocations

Status: mended

**Found by** reading the code.

**What happens.** After `meshline drain`, a relay's TURN server still grants an Allocate, though its edge starts no call for it. A refusal would send the client to another server.

**Cause.** The server answers 508 after SIGTERM, and without a lease (`turn/src/requests.rs`). Nothing tells it of [the directory's drains](../../decisions/operations/drains-that-wait-for-room.md).

**Fix.** It reads the drains at each new directory, and answers 508 while its relay or its site is among them.

**Test.** `a_drained_relay_keeps_its_allocations_and_makes_no_more`.
