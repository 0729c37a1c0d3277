# When runs shared their output, `resumed` was lost in a cut line, or held up media

Status: mended

**Found by** a tester.

**How it showed.** The new run's first line was joined to one that a kill had cut. With the reader stuck, no audio flowed after the restart.

**Cause.** `resumed` was printed without regard to what the output ended in, and before the media threads began.

**Fix.** A pipe is emptied and grown before a message, so that no line is cut there. Elsewhere the next run ends a cut line so that it can't parse. The threads begin first.

**Tests.** `a_line_that_was_cut_short_is_ended_once_and_only_in_the_output_that_has_it` and `the_kernel_records_the_longest_line_and_a_pipe_takes_it_whole` (connect); `a_party_that_resumes_carries_media_though_it_can_print_nothing` (lab).
