# A rollback, or a crash during an upgrade, overbooks a full link

Status: mended

**Found by** a tester.

**How it showed.** A site's first relay came back with an earlier version, and admitted two or three calls to a full link. It came with [the fix for crash loops](../directory/bug-a-crash-loop-stops-new-calls.md).

**Cause.** That relay ignored `Incumbent` and led at once. Newer edges refreshed the incumbent for 5 s more, so its ledgers lacked their calls when its resync ended.

**Fix.** A relay answers `Incumbent` and `Unfit` with `Heeded`. A leader tells its whole site either only while every sibling that answers has done so since it last restarted or was silent (`Leader::announce`). Otherwise rank alone decides, within half a second.

**Tests.** `a_leader_does_not_stay_beside_a_relay_that_does_not_heed_it`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/upgrade_overbooks.py`.

**Since `61ee3f41`.** Relays from before that release may not run beside this one, so the cases were deleted. [The wait for `Heeded` stays](../../decisions/operations/safe-defaults-and-typed-files.md#what-looked-old-and-stays).
