# One TURN user could put a worker into an endless loop

Status: mended

**How it showed.** A user ended a call between its own two allocations, and sent packets amid a burst of Binding requests. The worker then spun for ever, and served nobody.

**Cause.** Packets that wait for a call were expired from the front of their queue, and the alarm was set by the back. But a worker that falls behind dates later packets earlier. With a fresh front and an expired back, the alarm stayed due.

**Fix.** Every late packet is expired, wherever it stands, so the alarm is always later than now.

**Cost.** None.

**Test.** `packets_that_wait_for_a_call_expire_whatever_the_order_of_their_stamps`, in `crates/core/turn/tests/stories/overlay.rs`.
