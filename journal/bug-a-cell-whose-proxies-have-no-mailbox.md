# A cell is published whose proxies have no mailbox for it

Status: open

**Found by** a tester.

**How it showed.** `fleet` added two relays, `publish` was refused for a colleague's change, and after a fetch `fleet` was run with a new cell too, or with another number for it. Every command succeeded, and the cell's only proxies lacked its `[[mailbox]]`.

**Cause.** `as_before` (`daemon/src/fleet/merge.rs`) reuses the folder, and `write_listed` then skips `furnish`, though `cells::found` counts the relay as new.

**Still to try.** This is untried. Furnish again with the same key, and say that the folder has changed. Or choose as proxies only relays whose folder has that cell.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py cell-added-later` and `fleet/amendments.py cell-renumbered`.
