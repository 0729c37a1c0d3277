# A party's restart wiped a cut from its call's record

Status: partly mended

**Since then.** The party's earlier edge now logs what the party last reported, which it does every 10 s. Only later harm is forgotten. Tests: `a_party_that_joins_again_without_state_keeps_the_harm_that_it_had_reported`, and `known_issue_a_party_that_joins_again_without_state_has_forgotten_its_latest_harm`. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** The overlay cut a call for 4 s. The party that had heard nothing was later killed, and resumed. The call was recorded as usable.

**Cause.** What the party says that it received was a limit on all blame, and a new process knows nothing of the past.

**Fix.** If the party accounts for fewer packets than its edge sent it, the edge's figures count too.

Harm that only the earlier process saw, on its own downlink or while it changed edge, was still forgotten. Now the party's counts are in its state, and the next process goes on from them. The state is saved with each ticket, and as soon as the counts show unusable media.

**What is left.** A party that joins again without state has lost those counts. Its edge had them, but the next learns of the past only from a ticket, which that party has lost too.

**Tests.** `a_cut_is_not_forgotten_when_its_party_restarts` and `harm_that_only_a_party_saw_is_not_forgotten_when_it_restarts`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/blame_after_a_restart.py forgot`.
`known_issue_a_party_that_joins_again_without_state_has_forgotten_its_harm` is expected to fail.
