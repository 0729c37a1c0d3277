# One flipped bit rolled a state file back, and two processes could share one

Status: mended

**How it showed.** A bit in an early record's length made a party resume from 0 messages sent, where it had sent 3. With `flock` delayed, two processes ran on one file.

**Cause.** The reader trusted each length to find the next record. The lock was taken on a file that its last holder had just replaced.

**Fix.** After a record that fails its checksum, the next is looked for at every byte. A lock counts only if the file still has its name.

Damage to the last record looked like a torn write, and the party resumed from the one before. So each record is now written twice. Damage to both copies makes it
[an old state](bug-old-state-understates-what-was-sent.md).

**Cost.** Twice the bytes, in as many writes and syncs.

**Test.** `no_flipped_bit_in_the_last_record_…`, `no_flipped_bit_before_the_last_record_rolls_the_state_back` and `the_lock_of_a_file_that_was_replaced_since_it_was_opened_is_no_lock` in `crates/runtime/sdk/src/state_file.rs`.
