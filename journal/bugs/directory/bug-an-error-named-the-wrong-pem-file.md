# An error about the private key names the certificate's file

Status: open.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `privkey.pem` missing, or readable only by root.

**Seen.** "cannot serve TLS with **fullchain.pem**: No such file", or "Permission denied" (`config/src/tcp.rs:68`). `deploy.md` also omits the `chown` for these two files.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py key-file`.
