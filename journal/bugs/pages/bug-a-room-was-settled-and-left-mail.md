# A room ended as settled, and left an acknowledged message behind

Status: mended.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** A party that is settled "has had every message that was acknowledged for it" (`control.md`).

**Trigger.** Cy writes to Ada and leaves, while her page is gone. She then comes back to an empty list in one of three ways: in a new tab; by a reload, with `localStorage` full; or on a phone that was killed, and whose app gives no `storage`.

**Seen.** She gets no message and no `error`, and her room ends with `isSettled: true`. Each showed in 2 runs of 2. In the last two the message is lost for good.

**Cause.** `RoomMail.isSettled` does not count entries whose user it can't tell. `Unsettled.keep` holds an entry only in memory if it can't be written, or if there is no storage. The call is joined all the same, so the sender gets `acked`.

**Fix.** A room that does not know its user is not settled while any entry is stored. With the option `user` it collects. A room that is hung up before its first list looks at the entries too, which the stricter histories then found.
An entry goes beside the call's state if `localStorage` is full. A party that can't keep it says so in its notes, and the sender then has `acked` only from a receipt.

**Cost.** One flag in a note. Messages to a phone without a `storage` are not acknowledged while it is away.
The case `phone` waited for that acknowledgement as part of its set-up. It now fails only if the message was acknowledged and did not come.

**Tests.** "a reload collects though the browser's lasting storage is full" and the stories beside it in `clients/js/test/rooms.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/rooms.mjs new-tab`, `collecting/rooms.mjs full`, `collecting/rooms.mjs phone`.
