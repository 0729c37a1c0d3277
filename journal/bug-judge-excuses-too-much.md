# The simulator's judge excuses more than the promises allow

Status: partly mended

**How it showed.** Of 3,338 library seeds that passed at `84367a9`, 146 had a call that was unusable outside the window of the fault that hit it,
most often with its video held low. In 18, under half of the audio came a second after a failure.

**Cause.** A call that any fault hits is never judged for promise 4. Any one packet ends a gap.

**Fix.** A `clock` or store fault no longer excuses a call. The rest has not been tried: judge a call again once the fault's window is over, and demand a share of the
audio in each second. Each will uncover bugs in the relays.

**Test.** In `crates/testing/check/tests/judge/admission.rs`, `a_step_of_a_clock_excuses_nothing`,
`known_issue_a_call_is_judged_again_long_after_the_fault_that_hit_it` and `known_issue_one_packet_a_second_is_no_recovery`.
