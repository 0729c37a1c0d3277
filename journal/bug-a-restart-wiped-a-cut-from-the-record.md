# A party's restart wiped a cut from its call's record

Status: partly mended

**Found by** a tester.

**How it showed.** The overlay cut a call for 4 s. The party that had heard nothing was later killed, and resumed. The call was recorded as usable.

**Cause.** What the party says that it received was a limit on all blame, and a new process knows nothing of the past.

**Fix.** If the party accounts for fewer packets than its edge sent it, the edge's figures count too.

**What is left.** Harm that only the earlier process saw is forgotten: on its own downlink, or while it changed edge. Its counts would have to be in its state or its ticket. That is untried.

**Tests.** `a_cut_is_not_forgotten_when_its_party_restarts`. Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/blame_after_a_restart.py forgot`.
