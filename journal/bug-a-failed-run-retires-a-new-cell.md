# After a failed or killed run, a new cell is taken for retired

Status: open

**Found by** a tester.

**How it showed.** One run lacked `publisher.key`, or was killed, at 12 of 17 points. Every later run said that the cell was retired.

**Cause.** `write_listed` furnishes the stores first, and notes `new_cells` last. `cells::found` takes their folders for a retired cell's.

**Still to try.** This is untried. Write `new_cells` before the folders.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py failed-cell` and `fleet/amendments.py killed-cell`.
