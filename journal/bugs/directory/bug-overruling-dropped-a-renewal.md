# `publish --serial` dropped a cell's renewal, and its mail

Status: mended, but for a cell that only silent relays knew

**Found by** a tester.

**How it showed.** `enrol` renewed a cell, and five messages were acknowledged under the new number. An operator then overruled the fleet with an older file, as the refusal suggested. The receiver got no message and no error.

**Cause.** Overruling skips every guard, and kept only denials and removals. Since `enrol` renews by itself, no operator need know of a number.

**Fix** (`publish/cells.rs`). Every directory keeps the numbers of each directory that anyone shows. A file that is older than a cell is refused.

**What the first fix got wrong.** It kept such a cell if the file listed one of its proxies. A tester showed that a file from before a cell lacks those too.
The refusal was then missing from `--sign-only`, with which another tester lost three messages of three.
And it went by the file's first line. A tester put old contents under the present one, as the runbook says for undoing a change, and `--serial` dropped a cell that every relay showed: one message of three came.
A file must now have each cell that is in use, whatever its version. So even with `--serial` a cell is taken out in two steps, of which the first is `retiring = true`.

**What is left.** `--after-theft` believes nothing that the fleet shows, so the operator must copy them. A cell that only silent relays knew is not merged when they return.
A directory does not record a cell's removal, so a merge could bring back a dead cell, for which new calls would be minted.

**Test.** `an_old_file_that_overrules_the_fleet_keeps_its_later_cells_and_numbers` (fleet), and the case `operations/old_contents_drop_a_cell.py`. Expected to fail: `known_issue_a_cell_that_only_overruled_relays_knew_is_dropped`.
