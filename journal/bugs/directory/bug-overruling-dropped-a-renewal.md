# `publish --serial` dropped a cell's renewal, and its mail

Status: mended

**Found by** a tester.

**How it showed.** `enrol` renewed a cell, and five messages were acknowledged under the new number. An operator then overruled the fleet with an older file, as the refusal suggested. The receiver got no message and no error.

**Cause.** Overruling skips every guard, and kept only denials and removals. Since `enrol` renews by itself, no operator need know of a number.

**Fix** (`publish/cells.rs`). Every directory keeps the numbers of each directory that anyone shows. A file that is older than a cell is refused.

**What the first fix got wrong.** It kept such a cell if the file listed one of its proxies. A tester showed that a file from before a cell lacks those too.
The refusal was then missing from `--sign-only`, with which another tester lost three messages of three.
And it went by the file's first line. A tester put old contents under the present one, as the runbook says for undoing a change, and `--serial` dropped a cell that every relay showed: one message of three came.
A file must now have each cell that is in use, whatever its version. So even with `--serial` a cell is taken out in two steps, of which the first is `retiring = true`.

**A cell that only silent relays knew** was still not merged when they returned. A directory does not record a cell's removal, so a merge could have brought back a dead cell, for which new calls would be minted.
It now comes back as `retiring`, which answers that: its mail is within reach, and it gets no call. A dead one costs an alert, until it is taken out again.
Only its proxies that are still listed are kept. A new cell often comes with new relays, which the overruling directory lacks too. To list those by itself, a command would have to guess that they were not removed. So it names them, and says that the mail is out of reach.

`--after-theft` believes nothing that the fleet shows, so there the operator must copy the cells.

**Tests.** `an_old_file_that_overrules_the_fleet_keeps_its_later_cells_and_numbers`, `a_cell_that_only_overruled_relays_knew_is_kept_as_retiring_until_it_is_taken_out` and `a_command_names_such_a_cell_if_none_of_its_proxies_is_listed` (fleet),
and the case `operations/old_contents_drop_a_cell.py`.
