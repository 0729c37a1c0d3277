# Refuges that are too far

**The problem.** A caller whose site has one relay keeps its standby at the site that is nearest on the map. Five of the 32 known failures of
recovery at `30d2e60`, and the longest (8.3 s), were callers that sat at an edge from which nothing could arrive in time. They had no way to know.

| what happened | seed | now |
|---|---|---|
| A lossy relay fell silent for a moment. Its callers fled to one 50 ms of round trip farther, and waited 5.6 s for the first to prove steady. The call took 456 ms from there. | 100933 | The edge says that the call is late, and the caller takes any nearer relay that answers, at once. |
| Two parties with one home were never advised, and went to a site 261 ms away with another at 98. | 105415 | They are advised like the rest. |
| Callers left a refuge 25 ms away for one at 322, which was nearer on the map. | 104021 | Edges away from home advise too, from the dark site's last row of link state. |
| The refuge lost its only link to the other party, whose site the caller could have reached. | 226731 | With no path at all, a call away from home counts as late. |
| A relay was restarted, and sent its callers to a site from which their calls took 468 ms. | 206654 | A drain keeps those who have nowhere to go. They are back within half a second of its end. |

**Going at all.** A caller could wait longer before it turns to a far standby, in case the alarm is false. But after a real crash a far standby
already takes most of the second. So it goes at once and comes back at once. The far edge's opinion takes a round trip of 400 ms or so,
which is too long to wait: beyond 190 ms the call is presumed late until the edge says otherwise.

**Video in a crowd.** Callers [held their video back](room-for-callers-away-from-home.md) only from a far refuge. At a near one over a thin link they
filled both queues for 0.6 to 1 s, and the word to stop waited in those queues. Holding back always would cost a gap in roomy worlds. The home edge
knows what its callers send and what the link carries, so it now says beforehand whether they would fit.

**Fleeing into the fault.** A call that left a lossy relay could be routed straight through it, and stay while it waited for room on the direct link (228889).
A path that loses 30% is now left like a broken one. And an edge that was overrun by a lossy mate's callers sent them back there, since its own
idle trunk had yet to show the loss. Tickets now name the edge that wrote them, and nobody is sent to a mate that callers have just left:
`crowded/levelled-onto-a-lossy-relay.toml` failed on 4 of 24 seeds before, and on none after.

**Also found.** Seed 200331 left an acknowledged message undelivered. A draining relay's dismissal crossed a new caller's first `Attach`: the caller gave up,
and the relay then admitted the other party, whose message was stored for nobody. Having the caller wait for an answer first made every such refusal
slow. Instead an edge starts no call for a caller that it has sent away.

**Later**, callers at a refuge were found to doubt their own last mile, and calls to be admitted there that could not be heard. [Both are mended](../one-hop/paths-that-are-only-just-in-time.md#a-second-look-packet-by-packet),
but for a call that began away from home and then has to move again (956262: a path of 386 ms, and 25 of doubt).
