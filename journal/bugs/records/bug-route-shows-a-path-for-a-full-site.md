# `route` shows a path for a site that is full

Status: open

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** It shows a path and exits with 0, and the next audio call is refused.

**Cause.** `Relay::route_to` takes nothing for full. Only the sites' leaders know what is.

**Tried.** Nothing. The command could ask them for their ledgers.

**Test.** Expected to fail: `reports/a_drained_relay_counts_as_room.py route`.
