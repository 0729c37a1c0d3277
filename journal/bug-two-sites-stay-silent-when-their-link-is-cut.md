# In a fleet of two sites, a cut of their link silences every call

Status: open

**Found by** a tester.

**How it showed.** Each party's credential named the other site's relays, which still answered it. Nobody moved, and in long cuts every call was lost.

**Cause.** The verdict in `relay/src/isolation.rs` is `Isolation::Site` only if `own_links().count() > 1`. By the code, a site with one neighbour in a larger fleet has the same gap.

**Still to try.** This is untried. With one link both sites would send their callers to each other, so break the tie: party B moves to A's site.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `time/two_sites.py`.
