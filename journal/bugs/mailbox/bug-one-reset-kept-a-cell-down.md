# One reset connection kept a cell down after a flipped index

Status: mended

**Found by** a tester.

**How it showed.** A store with [a flipped index](bug-a-flipped-bit-overruled-two-sound-logs.md) had the longest log, and another's request for it was reset. All three waited for ever. To move that disk away, as its log advised, lost the mail.

**Cause.** A gate asked once for each visit of the unfit store, which used to host again and come back. One that is known to be damaged never does.

**Fix.** Such a store is asked again after 5 s.

**Tests.** `the_log_of_a_store_with_a_flipped_index_is_asked_for_again` (store), and the cases `restores/flip_stuck.py reset`.
