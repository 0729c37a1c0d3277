# Draining a site moves its calls into full sites, where they and others lose their video

Status: open.

**Found by** a tester of the core under faults of whole sites, in 0.3.0. [The report](../../experiments/whole-sites-and-only-links-under-faults.md) has the method.

**Promise.** A drain harms no call (P222), and moves a party only to a successor that has room (P263).

**Trigger.** Four sites of two relays are filled with calls of 600 kbit/s, until dials are refused. The operator runs `meshline drain --site london`. Nothing fails.

**How it showed.** With the library, in three runs of three, 1 to 3 of London's 3 calls moved, and were cut to 50 kbit/s for as long as the drain lasted.
With WebRTC, in both runs, all 3 moved and lost two thirds of their video, and so did one or two calls that had never been in London. Frankfurt's ledger went from 0.86 to 1.14. If the other sites are empty, all keep their video.

**Cause** (by reading). `on_room_wanted` in `edge/src/moves.rs` compares one relay's load with that relay's bandwidth. It does not ask the site's ledger, which leaves one relay out, and `fits_at` looks only at links.
So a full site of two, whose relays are each half empty, says that it has room. The call arrives with its ticket, and the leader then cuts its newest calls.
Also, `on_room` sends a library caller away without naming the relay that had room. Callers went to the drained sibling first, and to another site a second later.

**Proposed fix.** Before a move by choice to another site, get a grant from its leader, as `edge/src/place_at_home.rs` does. Name the successor to the caller.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `whole_sites/drain_into_full_sites.py`, `whole_sites/drain_into_full_sites.py KIND=ice-udp`.
