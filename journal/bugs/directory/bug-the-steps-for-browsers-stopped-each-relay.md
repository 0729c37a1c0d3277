# The guide's steps for browsers stopped each relay

Status: mended, in the guide

**Found by** a tester.

**How it showed.** A tester followed "Browsers" in the deployment guide. The relay exited when it was restarted.

**Cause.** The restart came before the step that brings the certificate.

**Fix.** It now comes after.

**Tests.** The case `browsers` in `tests/outside/findings` follows the new order. The program is unchanged.
