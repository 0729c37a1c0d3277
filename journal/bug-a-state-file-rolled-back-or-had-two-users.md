# One flipped bit rolled a state file back, and two processes could share one

Status: partly mended

**How it showed.** A bit in an early record's length made a party resume from 0 messages sent, where it had sent 3. With `flock` delayed, two processes ran on one file.

**Cause.** The reader trusted each length to find the next record. The lock was taken on a file that its last holder had just replaced.

**Fix.** After a record that fails its checksum, the next is looked for at every byte. A lock counts only if the file still has its name.

**Still open.** Damage to the last record looks like a torn write, and the party resumes from the one before. Its count of sent messages is then too low, and an app that sends those again
repeats them before `OldState` comes. Not tried: writing each record twice.

**Cost.** None.

**Test.** `known_issue_a_flipped_bit_in_the_last_record_…`, `no_flipped_bit_before_the_last_record_rolls_the_state_back` and `the_lock_of_a_file_that_was_replaced_since_it_was_opened_is_no_lock` in `crates/runtime/sdk/src/state_file.rs`.
