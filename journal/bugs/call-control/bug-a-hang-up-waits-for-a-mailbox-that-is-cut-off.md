# A hang-up waits for a mailbox that is cut off

Status: open

**How it shows.** Found by a tester, who ran a case as it was before `255d55f5`. The site that has the only mailbox is cut off for 40 s. Its callers move, and hang up. Thirty seconds later they have not all ended.
They do end once the site is back, and each of the 12 calls has one correct record.

**Cause.** A party that leaves writes its record to the mailbox, and waits up to `linger` (60 s) for that.

**Tried.** Nothing. That write is part of [acknowledging nothing after a hang-up](bug-acknowledged-after-a-hang-up.md), which was the worse bug.

**Tests.** `tests/outside/findings/media/twice_after_a_fault.py site with-mailbox` is expected to fail. With `patient` too, it checks the records under the same fault, and passes.
