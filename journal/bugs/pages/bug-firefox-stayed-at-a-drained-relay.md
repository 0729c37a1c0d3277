# A Firefox page never connects if the first relay of its credential is drained, and never leaves a drained relay

Status: open.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** "`drain` takes a relay, link or site out of use and harms no call" (P222). "Calls leave over 20 s, if there is room elsewhere. TURN calls stay" (runbook). "If it is refused, ICE's checks get error 403 with the reason" (webrtc).

**Trigger.** An idle fleet, and pages on `clients/js`. A call is minted, the operator runs `meshline drain --relay` while it rings, and the callee answers in Firefox.

**Seen.** `drained_first_edge.py answers`: in 2 runs of 2 both pages stayed `connecting`, for the 25 and 45 s that we waited. Neither got `admitted`, `refused` or `error`. It first showed in a record at peak.
With another relay of that site drained it connects in 0.4 s, and Chromium connects in 0.7 s with the same trigger. pion, aiortc, werift and libdatachannel were heard too.
`drained_first_edge.py leaves`: in 2 runs of 2, a Firefox page that was in its call was still at the drained relay 25 and 30 s later. Its audio goes on there.

**Cause.** Firefox is given only its first edge's candidate (`clients/js/src/failover.js`, `firstEdges`), and moves only when the page restarts ICE. A drained relay answers its checks and keeps its WebSocket, but sends the party away by asking a successor to bid (`edge/src/drain.rs`; `ice/src/election/edge.rs`, `leave`). Firefox can't follow a bid.
The page's status (`daemon/src/web/protocol.rs`) has `is_cut_off`, and nothing for a drain. ICE is `connected`, so none of the page's timers fires.

**Proposed fix.** Tell the page that its edge wants it gone, and have it treat that as `noteFailure`. Any other `Down::Elsewhere` for a party that does not follow media needs the same. A page whose handshake has not come for seconds should try another edge in any case.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `record/drained_first_edge.py answers`, `record/drained_first_edge.py leaves`.
