# A removed key is listed again, around an upgrade

Status: open

**Found by** a tester.

**How it showed.** A colleague removed a relay with `857a11e`, and after a fetch an unrelated `fleet` added it again. A key that that program had removed could join. One `deny` by it dropped the whole record, after which any removed key could.

**Cause.** `Applied::read` skips `of_an_earlier_version` once somebody else has recorded options. `Merge::apply` takes a line with no relay for an addition, though `!is_whole`. No removal is learnt from the folders, and only the directory has the list of removed keys.

**Still to try.** This is untried. Refuse such a line while `!is_whole`. Use the folders' copies whenever `hosts.applied` is missing. Record the keys of folders that are not listed, and keep a copy of `removed` in `hosts.applied`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `fleet/amendments.py stolen-before-upgrade`, `fleet/amendments.py join-then-lost-line`, `fleet/amendments.py applied-lost`, `fleet/amendments.py old-removal` and `fleet/amendments.py old-tool`.
