# Two who recorded a loss at once could leave the earlier time

Status: mended

**How it showed.** By reading, and then in a test. A gate and a proxy, or two proxies, each recorded the time since which the cell has lost nothing. The earlier time could be written last.
A call from between the two was then taken for a new one, and not told that its mail may be lost, until a proxy that knew better looked again.

**Cause.** The time was read and then written, with no condition.

**Fix.** It is a compare-and-swap (`etcd/history.rs`).

**What it cost.** Nothing.

**Test.** `of_losses_that_are_recorded_at_once_the_latest_stands` (`etcd/mod.rs`).
