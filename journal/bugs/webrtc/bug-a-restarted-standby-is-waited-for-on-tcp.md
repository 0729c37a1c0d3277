# A browser on TCP waits 3 to 4 s for a standby that has restarted

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** Its standby crashes and restarts. If its edge is cut off or paused within 20 s, the gap is 2.6 to 4.1 s.

**Cause.** By reading: Chromium has given up that candidate, but the edge keeps the old process's offer, so no other candidate bids.

**Tried.** Nothing. A relay's offers could be dropped when its trunk shows a restart.

**Test.** Expected to fail: `pages/restarted-standby.mjs`.
