# Former mail that could not be read held up later messages

Status: mended

**How it showed.** In two stories, a sender was upgraded from the library of `84367a9`, and had a message acknowledged. Its receiver never got it.

- In one, the former sender had [resumed after a long message](bug-parties-of-two-versions.md), and then stored more than 2,048 fragments.
- In the other, [another call's mail](bug-another-calls-mail-held-up-messages.md) lay before the former sender's. That sender's own mail was not delivered either.

**Cause.** A receiver leaves a stream when the mailbox has no more of it. In the first story it could hold no more fragments, and so never came to the end.
In the second it waited for a sound copy, since some of the mail with low numbers was its own call's.

**Fix** (`read_on` in `mail.rs`). It also leaves one of the former library's streams at a message that it can never hand over, and at a fragment that has failed to open in three answers, at least 500 ms apart.

**Cost.** If all three copies of such a fragment are damaged, the rest of its stream is passed over, where everything used to wait. The app gets `Damaged`, as it also does in the second story, and the call ends unsettled.
One damaged copy whose answers come seconds apart [can be taken for three](bug-one-damaged-copy-passed-for-another-calls-mail.md).

**Tests,** in `crates/core/caller/tests/stories/versions.rs`: `much_former_mail_that_can_not_be_read_on_holds_up_no_later_stream` and `another_calls_mail_before_the_former_versions_holds_up_no_message`.
