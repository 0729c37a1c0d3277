# A hang of a thread that serves TCP went unseen

Status: mended

**Found by** a tester, by reading.

**How it showed.** With the thread `web`, `tunnel` or `turn-streams` stopped, or one that accepts connections, the relay ran on and served nobody there.

**Cause.** The watchdog knew only lanes and TURN workers.

**Fix.** One function starts all five, and has each watched. The relay exits with 2 about 18 s after one has hung or ended. `/healthz` does not show that meanwhile.

**What it cost.** Up to five more threads, each of which wakes once a second, as does the one that it watches.

**Tests.** `a_stuck_thread_that_serves_tcp_ends_its_relay` (fleet).
