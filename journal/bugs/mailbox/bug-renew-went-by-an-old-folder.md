# Through a tunnel, `renew` went by an old folder

Status: mended

**Found by** a tester.

**How it showed.** A folder was from before the mailbox had moved to a cell, which was in doubt. `renew --to URL`, at a relay that was not its proxy, printed "no cell is in doubt" and exited 0.

**Cause.** With no admin URLs, it took the list of cells from the operator's file.

**Fix.** It goes by the newest directory among that file and the tunnels, and fails if no tunnel answers.

**Tests.** `an_old_folder_does_not_hide_a_cell_behind_a_tunnel` (fleet), and the case `upgrades/renew_from_an_old_folder.py tunnel`.
