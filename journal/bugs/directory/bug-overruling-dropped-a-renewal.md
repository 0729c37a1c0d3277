# `publish --serial` dropped a cell's renewal, and its mail

Status: mended

**Found by** a tester.

**How it showed.** `enrol` renewed a cell, and five messages were acknowledged under the new number. An operator then overruled the fleet with an older file, as the refusal suggested. The receiver got no message and no error.

**Cause.** Overruling skips every guard, and kept only denials and removals. Since `enrol` renews by itself, no operator need know of a number.

**Fix** (`publish/cells.rs`). Every directory keeps the numbers of each directory that anyone shows. A file that is older than a cell is refused.

**What the first fix got wrong.** It kept such a cell if the file listed one of its proxies. A tester showed that a file from before a cell lacks those too.

**What is left.** `--after-theft` believes nothing that the fleet shows, so the operator must copy them. By reading, a cell that only silent relays knew is not merged when they return.

**Test.** `an_old_file_that_overrules_the_fleet_keeps_its_later_cells_and_numbers` (fleet).
