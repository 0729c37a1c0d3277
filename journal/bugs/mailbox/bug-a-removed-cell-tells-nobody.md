# A party whose cell was taken out is not told that its mail is gone

Status: partly mended

**Found by** a tester.

**How it shows.** A retired cell was taken out after the wait that the manual gave. A receiver then came back with its state, for a message that had been acknowledged and had expired.
It got no error, and ended `lost` after 65 s, unsettled. With the cell still listed it is told within a second.

**Cause.** That wait covered fragments, and not the ledgers that say what has expired. An edge gives no answer for a cell that is not listed.

**Fix.** The manual and the advice of `publish` now add `memory_s` to the wait. By default that is the day in which a party may come back.

**What is left.** If a cell is taken out sooner, its parties still get no answer. An edge that has a lease could tell them that their mail may be lost. That was not tried: a party also waits for its record to be stored, which an edge can't do.

**Test.** Expected to fail: the case `upgrades/retired_cell.py told`, which keeps the shorter wait.
