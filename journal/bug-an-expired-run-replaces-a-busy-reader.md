# A run with an expired token replaces an admitted party whose reader is busy

Status: open

**Found by** a tester.

**How it showed.** The admitted party's reader was busy for 63 s. A second run was refused as `expired` and took over, so the waiting message was handed over twice, and the first ended `superseded`. It is what is left of [letting such a run collect](bug-an-expired-token-could-not-collect.md).

**Cause.** `may_collect` (`caller/src/control/outside.rs`) takes a record that stands still for a lost call.

**Still to try.** This is untried. Let an incarnation with a ticket take over again from a collector, or have it touch its record while mail waits.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired_again.py busy`.
