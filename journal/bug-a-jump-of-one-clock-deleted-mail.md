# A jump of one store's clock deleted the cell's mail

Status: mended

**How it showed.** A tester moved the leader's monotonic clock two days ahead. Mail that was seconds old went, with its ledger, and its receiver ended `settled`.

**Cause.** A store added any step of its clock to its countdowns, however long.

**Fix.** It counts at most 2 s from one look to the next, which is less than a countdown's margin. That also keeps mail through a pause of the cell.
A second store's count was not asked for: a full cell takes no write with which it could say so. A clock that runs steadily fast therefore still shortens the retention, by four times at most.

**Cost.** A store whose rounds take over 2 s keeps mail longer.

**Test.** `a_jump_of_the_clock_counts_for_less_than_the_margin_of_a_countdown` (`etcd/expiry.rs`).
