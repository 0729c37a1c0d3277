# After a cut has healed, a WebRTC party keeps two edges, and the next cut can silence it

Status: mended.

**Found by** a tester of the core under faults of whole sites, in 0.3.0. [The report](../../experiments/whole-sites-and-only-links-under-faults.md) has the method.

**Promise.** Media flows again within 1 s after a link fails, if some path works (P1).

**Trigger.** London has two relays and one link, to Paris. Callers reach every relay. That link is cut for 5 to 10 s, both ways or one way, and heals.

**How it showed.** From 25 to 30 s after one cut, 21 of 40 parties still changed edge 6 to 46 times a second. They lose nothing meanwhile, but a drain of London then left 4 of 9 parties there after 25 s. A site with several links that loses them all has the same swings. The clients are our imitation of Chromium's ICE.
When the link was cut again, one or two calls of 16 to 28 were silent for 2 to 10 s, up to the whole cut. That showed in five of six runs of three to eight cuts of 10 s, some of them one way. It did not in two runs of two such cuts, or in two of six cuts of 5 s, all both ways.
Most of those calls had been changing edge just before. A first cut never cost over 0.9 s.

**Cause** (by reading, and not confirmed). During the cut the party has an edge on each side of it, and London's draws it back every 100 ms (`review_party`), since `is_cut_off` is false while a sibling answers.
Afterwards neither edge sends its lead to the other. `review_as_edge` and `search_for_rival` look for a rival only when media stops, and each edge still gets a share of it.
In the next cut, the other party's edge probably keeps to London's epoch, if that is the higher (`LegState::is_before`).

**Proposed fix.** An edge sends its lead to each candidate that has stopped offering, every few seconds and when its site comes back into reach. An edge at an isolated site stops drawing back a party whose peer is elsewhere, as for [a deaf site](bug-webrtc-callers-stayed-at-a-deaf-site.md).

**Fix.** As for [a call that begins during a cut](../webrtc/bug-a-call-from-during-a-cut-keeps-two-edges.md): an edge gives its lead to the candidates that make no offers.

**Tests.** `no_party_is_left_with_two_edges_after_a_cut`. Among [the findings' cases](../../../tests/outside/findings/README.md): `whole_sites/only_link.py heals`, `whole_sites/only_link.py flaps`.
