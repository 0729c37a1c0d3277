# A clock that was put right was not believed

Status: mended

**How it showed.** A relay that started two hours behind admitted 12 of 12 calls with expired tokens, long after its clock had been stepped right. One that started 55 hours ahead threw out its standbys,
so that calls had gaps of over a second when their edge died.

**Cause.** A relay read the wall clock only when it started, so that no step could expire a token.

**Fix.** It reads the clock every second, for the lanes, TURN and web pages. New calls are judged by that. The limit of a day on an admitted call ignores a step forward, for a day after it.

**What it cost.** A clock that is stepped wrongly now refuses new calls at once, and not only after a restart. For a day after a step forward, a call can outlive its token by that much more.

**Tests.** `a_relay_that_starts_with_a_wrong_clock_believes_it_once_it_is_put_right` in `cli/tests/fleet/returning.rs`, and `a_step_of_the_clock_is_believed_for_new_calls_and_ends_no_admitted_one` in the relay's stories.
