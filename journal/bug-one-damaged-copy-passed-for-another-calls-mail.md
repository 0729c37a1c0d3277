# One damaged copy made the former library's mail pass for another call's

Status: mended. It came with [the fix for another call's mail](bug-another-calls-mail-held-up-messages.md).

**How it showed.** In a story, the former library had left one acknowledged message, and its sender had been upgraded since. One of the cell's three copies had a flipped bit. The message was never delivered, though the other two were sound.

**Cause.** One fragment that did not open was enough to take all mail with low numbers for another call's.

**Fix** (`mail.rs`). It takes two failures, and the fetch after the first asks for another copy.

**Cost.** Under a name that another call has used, the first message can wait for one more fetch.

**Test.** `one_damaged_copy_does_not_make_the_former_versions_mail_another_calls`, in `crates/core/caller/tests/stories/versions.rs`.
