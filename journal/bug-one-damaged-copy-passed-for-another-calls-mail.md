# One damaged copy made the former library's mail pass for another call's

Status: mended. It came with [the fix for another call's mail](bug-another-calls-mail-held-up-messages.md).

**How it showed.** In a story, the former library had left one acknowledged message, and its sender had been upgraded since. One of the cell's three copies had a flipped bit. The message was never delivered, though the other two were sound.

**Cause.** One fragment that did not open was enough to take all mail with low numbers for another call's.

**Fix** (`mail.rs`). It takes two failures, and the fetch after the first asks for another copy.
An answer that arrived twice still counted as two, and the message was lost as before. Now failures within 500 ms count as one. To count one for each fetch was tried first, and failed: the repeat came after the next fetch had left.

**Cost.** Under a name that another call has used, the first message can wait for two more fetches. An answer does not name its copy, so a repeat that is later still is counted, unless a sound copy has come first.

**Tests.** `one_damaged_copy_does_not_make_the_former_versions_mail_another_calls` and `one_damaged_copy_that_arrives_twice_is_not_taken_for_two`, in `crates/core/caller/tests/stories/versions.rs`.
