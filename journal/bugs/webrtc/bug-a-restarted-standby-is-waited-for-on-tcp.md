# A browser on TCP waits 3 to 4 s for a standby that has restarted

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** Its standby crashes and restarts. If its edge is cut off or paused within 20 s, the gap is 2.6 to 4.1 s.

**Cause.** Chromium has given up that candidate, but the edge keeps the old process's offer, so no other candidate bids.

**Fix.** An edge drops a sibling's offers when its trunk shows a restart, and chooses its successors again (`on_sibling_restart`, in `ice/election/candidate.rs`). The gaps are now 0.4 to 0.5 s.

**Tests.** `no_candidate_waits_for_a_standby_that_has_restarted_and_lost_its_browser` (relay stories), and the case `pages/restarted-standby.mjs`.
