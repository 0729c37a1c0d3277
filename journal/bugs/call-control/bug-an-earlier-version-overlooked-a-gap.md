# 0.2.0 overlooked a gap, and reported an expired message as delivered

Status: mended

**Found by** a review of [the fix that lets a receiver pass an expired fragment](bug-an-expired-fragment-stopped-later-runs.md).

**How it showed.** A receiver passed such a gap, and gave a receipt for a later message. A sender of 0.2.0 then reported the lost one as `delivered`. A receiver that went back to 0.2.0 ended settled, and one that had hung up while offline rang again.

**Cause.** The gap and the hang-up were new fields, which 0.2.0 skips. They changed the meaning of fields that it does read.

**Fix.** The gap is part of the cursor, so it is in every receipt, echo, record and state. Such a cursor is encoded as one that stands at the gap, followed by its true position (`control/cursor.rs`). All that 0.2.0 reads is then true.
State files have a new format, which 0.2.0 refuses as "written by another version". Earlier files open unchanged.
The receiver no longer waits for its record before it leaves the stream, and the sender's audit no longer looks for a gap.

**Not chosen.** A record that 0.2.0 can't decode passes there for another call's. Its party would then go on without one, and could repeat messages.

**Cost.** A sender of 0.2.0 gets no receipt from beyond a gap, so only a cell acknowledges its later messages. A party can't go back to 0.2.0 with its state file in the middle of a call.
0.2.0 still skips the fields of a goodbye that name its last message. It then says `peer_hung_up` without an unacknowledged message, as it always did.

**Tests.** `the_released_versions_read_no_receipt_from_beyond_a_gap` and `the_released_versions_refuse_a_checkpoint_of_this_one` (caller).
With the real program of 0.2.0, a sender reported nothing as delivered, a receiver without state stopped at the gap with `Expired`, and one with the new state exited with 2.
