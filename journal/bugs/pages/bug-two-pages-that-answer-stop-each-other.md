# Two pages whose listeners answer can stop each other's messages

Status: mended

**Found by** a tester.

**How it showed.** With a mailbox of one file, both apps sent until `call.isFull`, and answered each message in their listeners. After 45 s neither had been through one, and each had an `error`. Nothing that was acknowledged was lost.

**Cause.** A listener whose `send` finds no room [is called again when there is some](bug-a-listener-without-room-held-up-messages.md). Without a cell, room needs the other page's receipt, which needs its listener to return, which needs room.
With any mailbox, a listener whose second answer found no room was never called again.

**Fix.** A note says that its page's listener waits for room. The other page's listener may then fill eight windows. A listener that has begun to answer gets one more. Only the first window is sent directly, so a receiver holds no more than before.

**Cost.** A page may keep 1.2 MB of unacknowledged messages, where it kept 144 kB. Apps whose answers outgrow that on both sides still wait, with an `error`: any bound can be reached, and without one the other party could fill the storage. Both pages need this version.

**Tests.** `clients/js/test/answers.test.mjs`, and `endings/both_answer.py` among [the findings' cases](../../../tests/outside/findings/README.md).
