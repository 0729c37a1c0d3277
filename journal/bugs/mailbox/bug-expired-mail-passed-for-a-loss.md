# A damaged database told the operator to throw both sound ones away

Status: mended

**Found by** a tester.

**How it showed.** One bit flipped in the revision of a ledger at one follower, and the ledger expired. That store then stayed, and logged "start the cell from this disk alone".

**Cause.** The deletion failed its condition on that node alone. The audit took any key that only one node has for a write that the other has missed.

**Fix.** A missing key is a loss only if it was still owed, by what the node that lacks it has counted: its clock for ledgers and shelves, and its countdowns for fragments. A ledger is dated by the earlier of its two revisions, since either may be the damaged one.

**Tests.** `a_database_that_has_deleted_what_expired_has_lost_nothing` (mailbox), and the case `databases/outvoted.py stays`.
