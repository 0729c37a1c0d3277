# A call whose name had been used before was blocked, and still acknowledged

Status: mended

**How it showed.** Both parties were there. A message was acknowledged, and the receiver got only "damaged".

**Cause.** The mailbox is keyed by the call's name. The new call's stream waited behind fragments that were sealed under the old call's secret.

**Fix.** A party that finds a record which its secret does not open leaves it alone, and reports `NameInUse`. The call's messages go directly, and only receipts acknowledge them. The earlier call's mail stays for its own parties.

**Cost.** Such a call has no mailbox.

**Test.** `a_call_whose_name_was_used_before_is_acknowledged_by_receipts_alone` in `crates/core/caller/tests/stories/promise.rs`.
