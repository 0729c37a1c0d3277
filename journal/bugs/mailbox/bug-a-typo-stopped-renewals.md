# A typo in the operator's file kept `enrol` from renewing a cell

Status: mended

**Found by** a tester.

**How it showed.** With a typo in `directory.toml`, all hosts lost power. New calls had no message acknowledged until the typo was corrected, and the log did not say why.

**Cause.** `keep_renewing` skipped each round in which the file could not be read.

**Fix.** It goes by the last valid file, as the registrar's other chores do, and leaves the operator's alone.

**Tests.** `the_registrar_renews_a_cell_while_the_operators_file_has_a_typo` (fleet), and the case `restores/renew_typo.py`.
