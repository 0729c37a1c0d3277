# A BOM in a PEM file hides its first certificate

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Seen.** A BOM in `fullchain.pem` drops the first certificate, and the error is "KeyMismatch" (`words.py pem-bom`). In `privkey.pem` it gives "no items found", under the other file's name. A trailing tab gives a list of byte values.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py pem-bom`.
