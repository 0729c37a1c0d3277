# A relative state file fails under a folder that can't be searched

Status: open

**Found by** a tester.

**How it showed.** `connect` exited with 2, and advised deleting the file. The libraries share that code.

**Cause.** `StateFile::open` needs `canonicalize`.

**Still to try.** This is untried. Keep the folder's descriptor, or fall back on the path that was given.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `clients/readers.py closed-parent`.
