# A run with an expired token replaces an admitted party whose reader is busy

Status: partly mended

**Found by** a tester.

**How it showed.** The admitted party's reader was busy for 63 s. A second run was refused as `expired` and took over, so the waiting message was handed over twice, and the first ended `superseded`. It is what is left of [letting such a run collect](bug-an-expired-token-could-not-collect.md).

**Cause.** `may_collect` (`caller/src/control/outside.rs`) takes a record that stands still for a lost call.

**Fix.** The record is a lease. While the mailbox may hold something beyond its cursor, the live incarnation writes it again every 20 s.
To let the party take over again from a collector was not chosen: by then the collector has had its messages.

**Cost.** A write every 20 s for each party whose app leaves a stored message waiting.

**What is left.** Once either party has said goodbye, a collector does not wait. It can then replace an incarnation that is still reading its last messages, and one of them comes again. So can a run with a copy of that incarnation's state.
A short lease was tried for the former: a write every second, and a wait of 3 s. A few lost answers let it lapse, and it made every collection after a hang-up slower than its test allows.

**Tests.** `a_run_with_an_expired_token_does_not_replace_a_party_whose_app_is_busy` and the expected failure beside it (the caller's stories), and `endings/expired_again.py busy` among [the findings' cases](../tests/outside/findings/README.md).
