# Publishing old contents drops a renewed number, and its mail

Status: mended

**Found by** a tester.

**How it showed.** A cell was renewed, and three messages were acknowledged under its new number. The operator then published contents from before the renewal, under the present first line. `meshline publish` accepted that.
The cell was in doubt again, and was renewed again. The receiver got no message and no error, and ended unsettled after a minute. No disk had been touched.

**Cause.** `publish` refuses to drop a cell that is not retiring, but it compares only first numbers (`publish/proposal.rs`). The renewed number is forgotten, so its tokens reach no mailbox.
The next renewal takes `former` from the fleet's directory, which no longer has that number.

**Fix.** `publish` refuses a file that lacks a listed cell's latest number, and says what to copy. `--serial` overrules that, as it does the other checks.

**Tests.** `restores/renewal_undone.py` among [the findings' cases](../../../tests/outside/findings/README.md).
