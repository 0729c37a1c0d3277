# `publish --serial` dropped a cell's renewal, and its mail

Status: mended

**Found by** a tester.

**How it showed.** `enrol` renewed a cell, and five messages were acknowledged under the new number. An operator then overruled the fleet with an older file, as the refusal suggested. The receiver got no message and no error.

**Cause.** Overruling skips every guard, and kept only denials and removals. Since `enrol` renews by itself, no operator need know of a number.

**Fix** (`publish/cells.rs`). Every directory keeps the numbers of each directory that anyone shows. One from an older file keeps their later cells too.

**What is left.** `--after-theft` believes nothing that the fleet shows, so the operator must copy them.

**Test.** `an_old_file_that_overrules_the_fleet_keeps_its_later_cells_and_numbers` (fleet).
