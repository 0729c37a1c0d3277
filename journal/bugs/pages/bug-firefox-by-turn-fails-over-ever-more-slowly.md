# In Firefox by TURN, each restart of ICE makes the next failover slower

Status: mended.

**Found by** a tester of the clients and connectors, with real browsers.

**How it showed.** Firefox joined by TURN, the other party muted some times with `replaceTrack(null)`, and the edge was then killed. That breaks promise 1.

| mutes before | gap, in ms |
|---|---|
| 0 | 335 |
| 4 | 1,410 |
| 8 | 1,636 and 1,662 |
| 16, and a failover | 4,617 |

Seven relays that were killed in turn, with no mutes, left gaps that grew from 363 to 2,323 ms. Without TURN all seven were under 250 ms.

**Cause,** by reading. The package restarts Firefox's ICE at each failover, and at any silence of 600 ms (`Failover.leave`).
Firefox starts each STUN or TURN candidate after a delay that grows with every candidate (`stun_delay` in nICEr), and seems never to reset it. `Reach` gives it six URLs.

**Fix.** Once ICE is connected, Firefox keeps only the URLs of the protocol that works, or none if it needs no TURN. It gets all again after 1.5 s without an answer.
And by TURN, after four restarts it makes none for a silence while its edge hears it. The gap after eight mutes was then 763 ms, in one run.

**Cost.** After those four, a fault of the downlink alone is noticed only when Firefox's ICE is `disconnected`.

**What is left.** Each failover still makes the next slower, by about a third as much by the count of candidates. That was not measured. Only a new connection resets the delay, and to make one costs a gap itself.

**Tests.** "a connection keeps only the TURN URLs that work…" and "by TURN, only the first few silences…" in `clients/js/test/firefox.test.mjs`. Among the findings' cases: `servers/firefox-by-turn.mjs worn`.
