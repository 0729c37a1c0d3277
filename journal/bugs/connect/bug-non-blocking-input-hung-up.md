# `connect` hung up if its input was non-blocking, and exited if its output was

Status: mended

**Found by** a tester.

**How it showed.** Another process set `O_NONBLOCK` on a shared descriptor. The call ended as `hung_up`, or media stopped.

**Cause.** Any error of reading was taken for the end of input, and `EAGAIN` in writing for a failure.

**Fix.** Both wait and try again. Any other error of reading exits with 2, and does not hang up.

**Tests.** `input_that_is_non_blocking_is_no_hang_up_and_nothing_is_printed_after_ended` and `a_party_that_resumes_carries_media_though_it_can_print_nothing` (lab).
