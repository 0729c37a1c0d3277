# A backend whose clock was ahead hid a store's loss

Status: partly mended. It is mended as long as the stores' clocks are right.

**How it showed.** A token's `since` was an hour ahead. Its fragment was acknowledged, and then the cell lost its disks. The receiver was told, with full assurance, that there was no mail.
A token without `since` that lasts over a day looks the same to a store.

**Cause.** A store tells a call of a loss if the call began before it, and took the token's word for when that was.

**Fix.** A proxy acknowledges no put whose `since` is more than 2 s ahead of its own clock. It answers `Carried`, so the message is delivered, and only a receipt acknowledges it.
Any later loss is then dated after `since`.

**Cost.** With a backend that is over 2 s ahead, or a proxy that has been as far behind since it started, a new call's messages are not acknowledged while the other party is away.

**What is left.** A loss is dated too early if two of the three stores' clocks are behind by more than the outage lasted, and no proxy that saw the cell before notices.
A call that began shortly before the loss is then not told of it. No fix was tried for that, and no test shows it.
A proxy whose clock is far ahead when it notices a loss dates it too late: the cell then answers `Unknown` until that time. That gives no wrong answer.

**Test.** `a_backend_whose_clock_is_ahead_hides_no_loss` (store).

**Pages.** A page read its own record back, and took that for the store's word. Now only `stored` acknowledges, and a message whose answer was lost is put again.
Test: "a record that the store only carries…" in `clients/js/test/control.test.mjs`.
