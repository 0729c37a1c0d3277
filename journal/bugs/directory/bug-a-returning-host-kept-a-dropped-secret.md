# A host that missed part of a rotation comes back with the wrong secrets

Status: mended.

**Found by** a tester of the operator's tools, on real processes, after the change that lets a host of `relay --join` keep its secrets. 0.3.0 passes all three cases.

**How it showed.** The host crashed during a rotation, which went on by the manual at every other relay. It then came back with its disk.

| it had | the fleet had | seen |
|---|---|---|
| the old TURN secret and the new | only the new | The old secret got an allocation there, and 401 at its sibling |
| the old fleet secret, and then the new | only the new | It signed tickets with the old one. When it died, 4 of 4 calls that had outlasted their tokens were silent for the 12 s that the case waits |
| only the old TURN secret | both, with the new one in `fleet/` | Credentials of the new secret got 401 there |

Each showed in 2 runs of 2, and in none with an empty folder. `status` exited with 0. The first and the last also show if the host was scaled in, and later out.

**Cause.** `keep_own_settings` in `operator/src/fleet/joining/rejoin.rs` keeps a host's whole list if the fleet still has any secret on it, and then discards the registrar's.

**Fix.** The host decides for each secret. It keeps one only if the directory records that half of the voters have it, and adds the registrar's if it lacks that. If the join is not confirmed it changes none. No release had the fault.
A host that is ahead of the voters looks just like one that is behind: each has one secret more. File names could have told them apart in the runbook's order, but not in every order. So an unknown secret is always dropped, and the runbook says to give a new one to the voters first.

**Tests.** `a_host_that_joins_again_keeps_its_settings_and_just_those_secrets_that_the_fleet_has` (fleet). Among the findings' cases: `returning/missed_rotation.py dropped`, `returning/missed_rotation.py signs`, `returning/missed_rotation.py added`.
