# There was no way back from a stolen publisher's last serial

Status: mended

**Found by** a tester.

**How it showed.** A tester published serial 2^64 - 1 with a stolen key, and followed the runbook. No relay could start.

**Cause.** The runbook asks for a directory that is signed with the new key, and `publish` signed a file only once a relay had confirmed it.

**Fix.** `publish --serial N --sign-only`.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_fleet_comes_back_from_a_thiefs_last_serial`.
