# A backlog behind a stuck reader drains more slowly

Status: open

**Found by** a tester.

**How it showed.** In the story `stuck_and_orphaned`, 600 messages took 39 to 68 s, against 30 to 37 s at `857a11e`. None was lost.

**Cause.** Not traced. Probably receipts now [wait for the reader](../connect/bug-connect-called-unread-lines-delivered.md), so the backlog goes to the cell, and each message costs a write.

**Fix.** None has been tried.

**Tests.** That story of [the outside check](../../../tests/outside/README.md), which fails.
