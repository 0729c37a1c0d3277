# A leader that knows only some reservations lets a full link be overbooked

Status: mended for two leaders; open for lost refreshes

**Found by** a tester.

**How it showed.** Five calls filled a link. Its leader heard nothing from its siblings for 6 s, and died 0.3 s after that healed. A sixth call was admitted, and cut to 45 kbit/s. Random faults of one site's relays admitted 5 of about 1,000 calls that did not fit.

**Causes.** The last two were found by running those faults in virtual time.

1. The leader's ledgers had expired during the cut, yet it told its siblings that none was half full. Its successor granted a quarter of the link by that list.
2. Two leaders that hear each other, but slowly, did not know that they were rivals: only one that misses a sibling announces itself.
3. A leader in its resync told its rival that nothing was half full, since it had yet to work that out.

**Fix.** A leader that has a rival marks its list as partial, and nobody grants by such a list (`leader/graceful_restart.rs`). Sending no list was tried first, and failed, since followers answer a rival with it. A leader that gets a list from a sibling takes that for a rival. The list is worked out throughout a resync.

**Cost.** If a leader fails within 3 s of a split, new calls wait for its successor's resync, 2.2 s.

**What is left.** A resync is a time, and no leader knows which edges it should have heard. If a second fault loses an edge's refreshes just then, or just after callers have moved to it, their bandwidth looks free. Pre-emption then cuts the last call. Of 200 worlds with twelve random faults each, 17 admitted a call too many before, and 4 with this fix. With [a restarted leader that stands aside](../directory/bug-a-crash-loop-stops-new-calls.md) as well, none does.
The ledgers of two rivals can also each be just under half full, and leave no room for key frames.

**Still to try.** An edge could refresh as soon as it follows another leader, and a sibling that comes back during a resync could prolong it. The second would let a relay that flaps hold up new calls.

**Tests.** `a_leader_that_was_just_cut_off_from_its_siblings_leaves_its_successor_nothing_to_grant` and `a_relay_that_comes_back_slow_does_not_grant_what_its_stand_in_has` (relay), and `relays/stale_list.py`. Expected to fail: `known_issue_a_new_leader_takes_what_an_unheard_edge_holds_for_free`.
