# An old folder undid a colleague's change of a cell's limits

Status: mended

**Found by** a tester.

**How it showed.** A colleague published the default `retention_s` again. The next `meshline fleet`, with no edit, recorded the 60 s of its own folders.

**Cause.** Each run took limits from the proxies' folders, whether or not those had changed.

**Fix.** `hosts.applied` notes them, and only a change is applied, until it is published. Limits are lowered only from the default. A tester showed that a first fix forgot a change after a fetch, and could lower a proxy's limits in a join (`fleet/limits.py`).

**Tests.** `a_folder_that_has_not_changed_does_not_undo_a_colleagues_limits` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py record-undone`.
