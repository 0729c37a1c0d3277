# A party's restart wiped a cut from its call's record

Status: mended

**Found by** a tester.

**How it showed.** The overlay cut a call for 4 s. The party that had heard nothing was later killed, and resumed. The call was recorded as usable.

**Cause.** What the party says that it received was a limit on all blame, and a new process knows nothing of the past.

**Fix.** If the party accounts for fewer packets than its edge sent it, the edge's figures count too.

Harm that only the earlier process saw, on its own downlink or while it changed edge, was still forgotten. Now the party's counts are in its state, and the next process goes on from them. The state is saved with each ticket, and as soon as the counts show unusable media.

A party that joins again without state has lost those counts, but its edge logs what it last reported. It reports every 10 s, and a second after its media has become unusable. Reporting at once would add to the load of the failure that did the harm.

**Limit.** Harm that only the party saw is forgotten if it dies within that second and has no state.

**Tests.** `a_cut_is_not_forgotten_when_its_party_restarts` and `harm_that_only_a_party_saw_is_not_forgotten_when_it_restarts`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/blame_after_a_restart.py forgot`.
Without state: `a_party_that_joins_again_without_state_keeps_its_latest_harm`.
