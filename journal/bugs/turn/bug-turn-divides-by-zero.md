# Honest TURN traffic crashed a relay of several lanes

Status: mended

**How it showed.** Fifty video users on a relay of four lanes ended it within seconds or minutes: "attempt to divide by zero".

**Cause.** The workers share one `DirectLimit`, and each reads the clock before it takes the lock. A time from the second before was taken for a new period, which set the count of active users to zero.

**Fix.** The period never goes back.

**Cost.** None.

**Test.** `a_worker_whose_clock_reading_is_a_moment_behind_the_others_does_no_harm`, in `crates/core/turn/tests/stories/quotas.rs`.
