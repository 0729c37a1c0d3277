# WebRTC callers stay for 2 to 8 s at a site that hears no other site

Status: open.

**Found by** a tester of the core under faults of whole sites, in 0.3.0. [The report](../../experiments/whole-sites-and-only-links-under-faults.md) has the method.

**Promise.** A dark site's callers move, and WebRTC callers hear that for a second at most (P29, P264).

**Trigger.** London has two relays. All that other sites' relays send to it is dropped. What it sends arrives, and callers reach every relay.

**How it showed.** In two runs, all 6 calls by ICE were silent for 2.1 to 7.7 s, and the library's calls beside them for 0.14 s. With a cut both ways the gaps were 0.2 s.
A call escapes only if its other party has a candidate in London, and is drawn there. That is rare in a large fleet. The clients are our imitation of Chromium's ICE.

**Cause** (by reading). `relay/src/isolation.rs` finds `Isolation::Site`, which only the library's callers are told. The ICE agent gets only `is_cut_off`, which is false while a sibling answers, so `ask_for_heir` never runs.
The other sites still hear London, so `site_watch/detector.rs` has no doubt. A candidate there takes over only when its next offer has gone unanswered, and offers are up to 8 s apart.

**Proposed fix.** Tell the agent of the site's isolation too. An edge then asks candidates at other sites to take each party whose peer is elsewhere, and stops drawing it back. A page's status (`relay/src/page.rs`) has the same gap.

**Test.** Among [the findings' cases](../../../tests/outside/findings/README.md): `whole_sites/deaf_site.py`.
