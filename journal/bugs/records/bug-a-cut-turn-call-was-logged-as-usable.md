# A TURN call that outlived a long cut was logged as short and usable

Status: mended

**Since then.** Both parts of the conversation have one name, and so one record. Tests: `a_call_that_outlives_a_long_cut_has_one_record_which_blames_the_overlay`, and `stock/one_record.py turn`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** The link between two TURN servers was cut for 12 s. A call of 47 s, with 15 s of silence, was logged as 16 s and usable. The rest was never logged.

**Cause.** A server hangs up after 10 s without word from the other, and the next packet opens a call of the same name. The keeper took no report after a hang-up, and the silence before it passed for a pause of the sender's.

**Fix** (`relay/src/record.rs`, `relay/src/edge/history.rs`). The far server sends a note each second. If those have stopped for 3 s, together with its media, and it has not hung up, that is a gap which the overlay caused.
A TURN half that began after the known one had ended, in another incarnation, begins a new record.

**Cost.** Such a conversation has two records, as it was two calls of the overlay, and `trace` shows the later. The first can be [counted on both sides of the cut](bug-call-records.md).

**Tests.** `a_call_that_a_long_cut_ends_is_blamed_on_the_overlay_and_the_next_has_its_own_record` (TURN stories), and `stock/early_records.py turn` among [the findings' cases](../../../tests/outside/findings/README.md).

The part before a long cut is now always logged at both keepers, where it used to be in one call of four. `stock/early_records.py turn` overlooks that, so `stock/one_record.py turn` demands one record, and is expected to fail.
