# In Firefox by TURN, each restart of ICE makes the next failover slower

Status: open.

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

**A possible fix.** A party by TURN does not restart while its edge hears it, keeps only the URLs that work, and replaces its connection after a few restarts.

**Test.** Among the findings' cases: `servers/firefox-by-turn.mjs worn`.
