# With one file, messages that were already fetched were dropped

Status: mended

[The second protocol is gone](../../decisions/call-control/one-protocol-for-every-mailbox.md), and with it what is described as left below. A file that loses its disk is like a cell that does.

**Found by** a tester.

**How it showed.** A tester left 500 messages, joined again without state, and sent one more. The receiver got 368 and then the last, with no error.

**Cause.** The wait of 1.2 s for the mailbox also ran while messages waited their turn.

**Fix.** It runs only while the file does not answer and no message waits. If it runs out, the receiver reads the streams that it left once the file answers, and reports `PassedOver` if they held a message.

**What is left.** Those messages are not delivered: to wait for them would stop a call's messages for as long as the file is down. There is no report if the receiver leaves or restarts before the file answers, or if the sender has resumed once more in between.

**Test.** `one_file_that_answers_delivers_all_…` and `what_is_passed_over_…` (the caller's stories).
