# A drained relay still makes TURN allocations

Status: open

**Found by** reading the code. It has no test.

**What happens.** After `meshline drain`, a relay's TURN server still grants an Allocate, though its edge starts no call for it. A refusal would send the client to another server.

**Cause.** The server answers 508 after SIGTERM, and without a lease (`turn/src/requests.rs`). Nothing tells it of [the directory's drains](../../decisions/operations/drains-that-wait-for-room.md).

**What to do.** Stop giving clients that server's address, or stop the relay with SIGTERM.
