# In an upgrade, a leader that stands aside leaves its site with none

Status: mended

**Found by** a tester.

**How it showed.** Only the leader of a site of eight was upgraded, and it lost the site's gateways. Even calls inside the site were refused. It came with [the fix for such a leader](../directory/bug-a-leader-without-its-gateways-ends-leases.md).

**Cause.** It ended its term, but its siblings ignored `Unfit` and went on following it.

**Fix.** It stands aside only if [all its siblings heed that](bug-a-rollback-overbooked-a-link.md). Until they are upgraded it leads, as an earlier version would.

**Tests.** `a_leader_does_not_stand_aside_for_a_relay_that_does_not_heed_it`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/unfit_in_upgrade.py`.

**Since `61ee3f41`.** Relays from before that release may not run beside this one, so the cases were deleted. [The wait for `Heeded` stays](../../decisions/operations/safe-defaults-and-typed-files.md#what-looked-old-and-stays).
