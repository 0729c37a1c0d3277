# In a fleet of two sites, a cut of their link silences every call

Status: mended

**Found by** a tester.

**How it showed.** Each party's credential named the other site's relays, which still answered it. Nobody moved, and in long cuts every call was lost.

**Cause.** The verdict in `relay/src/isolation.rs` is `Isolation::Site` only if `own_links().count() > 1`. By the code, a site with one neighbour in a larger fleet has the same gap.

**Fix.** A site with one link counts as isolated when that has been down for 450 ms. Without that wait, callers moved needlessly over a link that had only grown longer. So that the two parties do not change places, the one at that site moves, and party B if it is the only link of both (`Pass::is_the_one_to_move`). The other [follows if that fails](bug-the-party-that-was-to-move-could-not.md). Stock WebRTC parties are not told, and move by their own rules.

**Tests.** `calls_go_on_when_the_only_link_of_a_site_is_cut`. Among [the findings' cases](../../../tests/outside/findings/README.md): `time/two_sites.py`.
