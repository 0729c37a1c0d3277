# Two pages whose listeners answer can stop each other's messages

Status: open

**Found by** a tester.

**How it showed.** With a mailbox of one file, both apps sent until `call.isFull`, and answered each message in their listeners. After 45 s neither had been through one, and each had an `error`. Nothing that was acknowledged was lost. With a cell all arrive.

**Cause.** A listener whose `send` finds no room [is called again when there is some](bug-a-listener-without-room-held-up-messages.md). Without a cell, room needs the other page's receipt, which needs its listener to return, which needs room.

**Untried fix.** Let a listener's `send` exceed the window. That needs the receiver to hold more too, and any bound can be reached in the same way. An app avoids it by keeping its answer while `call.isFull`, and sending it at `acked`.

**Tests.** Expected to fail: `endings/both_answer.py` among [the findings' cases](../../../tests/outside/findings/README.md).
