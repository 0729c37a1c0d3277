# A party whose cell was taken out is not told that its mail is gone

Status: mended

**Found by** a tester.

**How it shows.** A retired cell was taken out after the wait that the manual gave. A receiver then came back with its state, for a message that had been acknowledged and had expired.
It got no error, and ended `lost` after 65 s, unsettled. With the cell still listed it is told within a second.

**Cause.** That wait covered fragments, and not the ledgers that say what has expired. An edge gives no answer for a cell that is not listed.

**Fix.** The manual and the advice of `publish` now add `memory_s` to the wait. By default that is the day in which a party may come back.

If the cell is taken out sooner, the edge answers each fetch as an empty cell in doubt would (`Client::post`). The party is told at once that mail may be lost.
At first only an expired token got that answer, since any other's cell may be one that the edge has yet to hear of. But a token can last for hours, and an edge with a lease on its directory is at most 5 s behind.
So such an edge now answers from 10 s after the call began. One without a lease still waits for the expiry.

**Cost.** No edge can store a record, so the party still takes 65 s to end, unsettled. A long call whose cell is unlisted by mistake gets that error, and keeps it.

**Tests.** `a_fetch_from_a_cell_that_is_not_listed_is_told_of_a_loss_once_the_relay_would_have_heard_of_it` and `a_relay_without_a_lease_says_so_only_once_the_token_has_expired` (relay), and the case `upgrades/retired_cell.py told`.
