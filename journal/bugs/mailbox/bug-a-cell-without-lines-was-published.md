# A cell whose lines had been taken out was published

Status: mended

**Found by** a tester.

**How it showed.** A cell was drafted and then put off, and its lines were taken out. `meshline fleet` said nothing. The next `publish` added the cell, whose stores never ran, and new calls had no messages.

**Cause.** Only the lines that were there were looked at.

**Fix.** `meshline fleet` refuses a draft with a new cell that has no lines, and says how to drop it. It notes a published one that still takes calls.

**Tests.** `a_cell_whose_lines_are_taken_out_does_not_stay_in_the_draft_unnoticed`; the case `ops.py store-lines`.
