# Former mail behind much of another call's was lost

Status: mended. It came with [the fix for another call's mail](bug-another-calls-mail-held-up-messages.md).

**How it showed.** In stories, another call of the same name had left more fragments than one answer holds. The library of `84367a9` had stored a message beyond them.
That message was never delivered. If its sender had been upgraded since, it was passed over only when answers were lost.

**Cause.** Two failures to open the other call's mail condemned all mail with low numbers, also in ranges of which the receiver had seen nothing.

**Fix** (`mail.rs`). That verdict holds for one range. The receiver goes on to the next and counts again. A late fragment of an earlier range does not count.

**Cost.** Each further range of another call's mail takes a few more fetches to pass. Calls without such mail send what they did.

**Tests.** `former_mail_behind_much_of_another_calls_is_delivered` and `nor_is_it_passed_over_if_answers_are_lost_or_late`, in `crates/core/caller/tests/stories/versions.rs`.
