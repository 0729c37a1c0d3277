# The collapse is a core that slows, and not the fault

Status: partly mended.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

The gateway's crash alone kept 100% in four runs, even at 82% busy. In all three natural collapses of `link-cut-turn` (one with the patches), the loss began **4 s before the cut, or 4 s after.** One lane was 100% busy for 0.5 to 3 s, while its mirror, with the same calls, was at 50 to 75%.
The judge charges a call's whole loss to the fault, so `hit` misleads (the rig's fault). It should count only the window.

Leaving London 60% of its core for 1.2 s gives the journal's run almost exactly:

| `gateway-crash-turn-video` | calls | hit, % | others, % | gap, ms |
|---|---|---|---|---|
| the journal | 880 | 13 | 37 | 1,044 |
| with the slow core | 856, 934, 771 | 16, 17, 90 | 39, 51, 95 | 1,112, 1,184, 447 |
| the same, `most_busy = 0.75` | 694, 816, 669 | 32, 98, 100 | 100 in all | 347, 182, 118 |

A lone edge admits up to 74% busy, and really runs at 70 to 88%, since set-ups are excused. Once it is behind, it drops video and then audio, and finds the dead gateway late: after 450 ms in one trace, so its replays were too old.
**No patch mends this:** all together kept 19 and 21%, against 0 and 28. Only slack helped, for 15% of the calls. The brief prefers slack, so I would raise `LEAST_INHERITED` until no lane admits beyond about 62%.

`neighbour-dark` is the same. It kept 100% in three runs, with gaps of 166, 190 and 183 ms: taking over 1,332 guests fills a core for 0.2 s. With 80% of Paris's core, **no guest stayed usable** in two runs, and gaps were 0.8 to 1.2 s. Paris's own calls all did.
`most_busy = 0.8` gave 97 and 3%. So slack is no sure cure there. Lower that aim, or document it.

**Fix.** No lane admits beyond 62% busy ([the decision](../../decisions/admission/slack-by-default.md)), and one that is behind [finds a dead neighbour sooner](../failover/bug-an-overloaded-relay-found-a-dead-neighbour-late.md).

That left the case at 16 to 20%, since it takes away 23% of the time that the calls *use*. The edge still found the dead gateway 300 ms late, and now [looks ahead in its queue](../../decisions/failover/looking-ahead-for-a-dead-neighbour.md). Three runs keep 75, 74 and **44%**.

**Left.** The case's bar is 50%, and the target 95. The calls with video give way, and in one run of three some lose their audio too. A starved lane may still admit calls until it is 90 ms behind. The judge still charges a fault with harm outside its window.

**Tests.** `a_full_relay_keeps_its_calls_usable_while_its_core_slows_by_a_third`, in the simulator, and `a_relay_that_sees_what_has_arrived_finds_a_dead_peer_as_soon_as_with_no_backlog`. Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py slow_core`.
