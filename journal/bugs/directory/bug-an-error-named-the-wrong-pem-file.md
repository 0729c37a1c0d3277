# An error about the private key names the certificate's file

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

**Trigger.** `privkey.pem` missing, or readable only by root.

**Seen.** "cannot serve TLS with **fullchain.pem**: No such file", or "Permission denied" (`config/src/tcp.rs:68`). `deploy.md` also omits the `chown` for these two files.

**Cause.** One message served every step, and had the certificate's path.

**Fix.** Each file is read by itself, and an error names that one. The manual has the `chown`.

**Tests.** `pem_files_are_read_however_they_were_saved_and_an_error_names_the_right_one` (config). Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/words.py key-file`.
