# A party that rejoins without state can be refused, even for its own call's capacity

Status: mended

**Found by** a tester.

**How it showed.** A fleet's only call filled its link. Both parties were killed and joined again without state, and were refused for capacity. A party that rejoins so while no relay has a lease is refused as `unreachable`, though it may try again.

**Cause.** An edge knows a rejoin only by a ticket, or by the other leg's admission. With neither it asks for a new reservation, while the old one is still kept.

**Tried.** A caller that finds an earlier run in its record [asks again](bug-a-refused-rejoin-passed-for-a-hang-up.md). That did not mend these cases: both parties are refused before the mailbox answers, and each then hears of the other's refusal. Without a lease, no edge lets the caller read its record.

**Fix.** The new run inherits the reservation (`edge/rejoining.rs`). Its edge takes that from the earlier leg, or is told of it by the other party's last edge, which gets its first leg state (`Audit::Kept`).
It holds the reservation while it waits, and is admitted on the other edge's word, with no request and no lease. That ends 72 s after either party was last heard, or at a hang-up.

**Cost.** One signal, only when the other party is silent. If no relay keeps anything for the call any more, it is a new call, and may be refused.

**Tests.** `rejoining.rs` (relay stories), and the cases `restarts/rejoin.py both` and `dark-site`.
