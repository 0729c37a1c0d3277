# A join makes a proxy without a mailbox

Status: open

**Found by** a tester.

**How it showed.** A cell with one proxy waited in the operator's file. A host joined at its site, and was then published as the second proxy, with no `[[mailbox]]`.

**Cause.** `amend` (`entry.rs` in `daemon/src/fleet`) runs `add_proxies_where_short` on the fleet's listing and on the file's, with different results. Only the first is furnished.

**Still to try.** This is untried. Decide the cells once, in the fleet's directory, and copy that to the file.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py join-draft-cell`.
