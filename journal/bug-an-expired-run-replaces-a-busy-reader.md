# A run with an expired token replaces an admitted party whose reader is busy

Status: open

**Found by** a tester.

**How it showed.** The admitted party's reader was busy for 63 s. A second run was refused as `expired` and took over, and the first ended `superseded`. It is what is left of [letting such a run collect](bug-an-expired-token-could-not-collect.md).

**Cause.** Mail that waits for a minute, with no change of the record, is taken to mean that the party has gone.

**Still to try.** This is untried. Mark a collector's record, so that an incarnation with a ticket adopts its cursor and takes over again.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired_again.py busy`.
