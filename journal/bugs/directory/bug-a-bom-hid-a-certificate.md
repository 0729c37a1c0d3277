# A BOM in a PEM file hides its first certificate

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Seen.** A BOM in `fullchain.pem` drops the first certificate, and the error is "KeyMismatch" (`words.py pem-bom`). In `privkey.pem` it gives "no items found", under the other file's name. A trailing tab gives a list of byte values.

**Cause.** The PEM parser silently skips a block whose first line has anything before the marker.

**Fix.** Each marker is put on a line of its own, and each line is trimmed, before the file is parsed. That also mends trailing tabs, and a chain whose two files were joined with no line break.

**Tests.** `pem_files_are_read_however_they_were_saved_…` (config). Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py pem-bom`.
