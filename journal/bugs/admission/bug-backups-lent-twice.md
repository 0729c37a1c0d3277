# The bandwidth of a backup in use was lent again

Status: mended

**How it showed.** Seed 9700570 of the WebRTC sweep overbooked a ledger by 51% with no fault. And 22 of 3,338 seeds had one over its capacity 4 s after their last fault, which no sweep looked for.

**Cause.** Backups share bandwidth. The leaders heard of a move to a backup only with the next refresh, and not at all while the party kept changing edge. Nothing took back the backups that no longer fitted.

**Fix.** A failover is refreshed within 100 ms. A leg that changes edge or path during a handover renews what is kept for it. Backups that have not fitted for 2 s are revoked, newest first, and
their calls look for others. The sweeps now fail a seed whose ledger stays over its capacity for 5 s after a fault.

**What it cost.** An extra refresh from each edge after a failover. A call whose backup is revoked is not told that it has none, except by its `route` event.

**Tests.** `the_leaders_hear_at_once_that_a_backup_has_become_a_primary` and `a_party_that_keeps_changing_edge_stays_in_the_ledgers`, in `relay/tests/stories/overbooking.rs`.
