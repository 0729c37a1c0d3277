# A caller falls back to a site that has no link to its measured home

Status: open

**Found by** a tester.

**How it showed.** A party was guessed to be in Frankfurt, found that it was in Vienna, and fell back to Prague, which has no link to Vienna. Both parties stayed at 50 of 500 kbit/s.

**Cause.** `RemoteAccess::needed` (`relay/src/edge/remote_access.rs`) asks for the link from the edge's site to the measured home, whose capacity is 0.

**Still to try.** This is untried. Without such a link, reserve nothing, or the path between the two, or advise a site that has one (`advise_fallback_site`).

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/no_link_home.py`.
