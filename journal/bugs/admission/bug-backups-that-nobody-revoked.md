# A ledger stayed overbooked with backups that nobody revoked

Status: mended

**How it showed.** More than 5 s after the last fault, a link's ledger still held more backups than fit. Of the second sweep's seeds from 73,000,000, that showed in 73000219 among the first 400,
and with WebRTC in 73000123, 73000153 and 73000352 among the first 700.

**Cause.** The leader sees only sums, so it asks the edges what their callers hold, and revokes what does not fit by their answers. The answers came to less than the ledger, so it revoked nothing, and asked again for ever.

- An edge left out parties that it had not heard for 600 ms. A WebRTC party that is muted, or has left without a word, is silent for much longer.
- The ledger counts a backup for a shared risk once for each link of that risk on the primary. The edge counted it once.

**Fix.** Where only backups are at stake, an edge counts silent parties too, and names them as the first to give way (`relay/edge/preemption.rs`). It counts shared risks as the ledger does (`routing/reservation_table/overbooking.rs`).

**What it cost.** A call can lose its backup to a party that has left, until that party's session ends, or because it is counted twice. Admission would have denied it that backup for the same reasons.

**Limits.** Silent parties are still left out when primaries don't fit, since they send nothing. So are those whose session has timed out.

**Afterwards,** with the fixes for [going home](bug-calls-return-to-a-full-relay.md) and [stalls](../failover/bug-a-stall-of-two-relays-moves-a-caller.md), none of those 1,100 seeds overbooks a ledger. In all, 10 of the 400 fail where 12 did, and 114 of the 700 where 116 did.
One of them, 73000489 with WebRTC, newly broke promise 4, and has not been traced. Since other changes of timing it passes, with these fixes or without them. The rest of the 5,000 seeds were not run again.

**Tests.** `backups_that_do_not_fit_are_revoked_although_some_parties_are_silent` and the one after it, in `sim/tests/found/admission.rs`.
