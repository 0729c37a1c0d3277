# A caller falls back to a site that has no link to its measured home

Status: mended

**Found by** a tester.

**How it showed.** A party was guessed to be in Frankfurt, found that it was in Vienna, and fell back to Prague, which has no link to Vienna. Both parties stayed at 50 of 500 kbit/s.

**Cause.** `RemoteAccess::needed` (`relay/src/edge/remote_access.rs`) asks for the link from the edge's site to the measured home, whose capacity is 0.

**Fix.** Where the two sites have no link, none is asked for.

**Tests.** `a_caller_keeps_its_video_at_a_fallback_site_that_has_no_link_to_its_home`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/no_link_home.py`.
