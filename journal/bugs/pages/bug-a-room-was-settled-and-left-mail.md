# A room ended as settled, and left an acknowledged message behind

Status: open.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** A party that is settled "has had every message that was acknowledged for it" (`control.md`).

**Trigger.** Cy writes to Ada and leaves, while her page is gone. She then comes back to an empty list in one of three ways: in a new tab; by a reload, with `localStorage` full; or on a phone that was killed, and whose app gives no `storage`.

**Seen.** She gets no message and no `error`, and her room ends with `isSettled: true`. Each showed in 2 runs of 2. In the last two the message is lost for good.

**Cause.** `RoomMail.isSettled` does not count entries whose user it can't tell. `Unsettled.keep` holds an entry only in memory if it can't be written, or if there is no storage. The call is joined all the same, so the sender gets `acked`.

**Proposed fix.** Count those entries. Write an entry beside the call's state if `localStorage` is full. If it can't be kept at all, tell the sender, whose `acked` then waits for a receipt.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/rooms.mjs new-tab`, `collecting/rooms.mjs full`, `collecting/rooms.mjs phone`.
