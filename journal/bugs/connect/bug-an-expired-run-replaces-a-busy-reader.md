# A run with an expired token replaces an admitted party whose reader is busy

Status: mended, but for a run with a copy of that party's latest state, where no fix is possible

**Found by** a tester.

**How it showed.** The admitted party's reader was busy for 63 s. A second run was refused as `expired` and took over, so the waiting message was handed over twice, and the first ended `superseded`. It is what is left of [letting such a run collect](../call-control/bug-an-expired-token-could-not-collect.md).

**Cause.** `may_collect` (`caller/src/control/outside.rs`) takes a record that stands still for a lost call. Once either party had said goodbye, it did not wait at all.

**Fix.** The record is a lease. While the mailbox may hold something beyond its cursor, the live incarnation writes it again every 20 s.
In a call that is ending, the record says whether its writer holds a message that the app has yet to deal with (`is_reading`). A collector then waits for the lease, and otherwise takes over at once.
To let the party take over again from a collector was not chosen: by then the collector has had its messages.

**What failed.** A short lease after a hang-up, twice: with a write every second and a wait of 3 s, and with 2 s and 8 s. It lapsed while its holder was running, in the first case after a few lost answers.

**Cost.** A write every 20 s for each party whose app leaves a message waiting. If a party is killed among its last messages, a run with an expired token and no state waits 63 s for the rest.

**The second fix** is for an old copy of the state, which passed for the state of a party that was killed. Each checkpoint now has a generation, and the record names the one that its writer had on disk.
A run with an earlier one waits for the lease, as one without state does.

**What is left.** A run with a copy of the latest state takes over at once, and a window of messages can come again. It sees just what it would after a kill, and could tell only by waiting 63 s after every kill.
If the call is admitted, that copy has a ticket, so the run carries the call on.
A party learns of a hang-up within a fetch or a note, and a run that comes before that does not wait either. Both are the [one repeat](../call-control/bug-one-message-comes-again.md) that a second run with a good token causes too.

**Tests.** `a_run_with_an_expired_token_does_not_replace_a_party_whose_app_is_busy`, `nor_does_it_after_a_hang_up`, `nor_does_it_with_an_old_copy_…` and the expected failure beside them (the caller's stories), and `endings/expired_again.py busy` among [the findings' cases](../../../tests/outside/findings/README.md).

**Closed** as a true limit: [repeats](../../decisions/testing/twelve-limits.md#repeats).
