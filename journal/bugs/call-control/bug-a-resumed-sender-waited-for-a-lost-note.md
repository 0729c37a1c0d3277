# A sender that had resumed waited without end for a note that was lost

Status: mended

**How it showed.** In a story, a party resumed and sent a message, and the other party's notes were lost for a second. Media went on both ways, and the message never left.

**Cause.** Such a message [waits for the other party's answer](../../../docs/use/control.md#restarts). Audio counts as a heartbeat, so neither party had a reason to send another note. The random histories have no media, and did not show it.

**Fix.** While messages wait, their sender asks for a note each second.

**Cost.** Those notes.

**Test.** `a_sender_that_resumes_asks_again_if_the_answer_is_lost` in `crates/core/caller/tests/stories/promise.rs`.
