# A Firefox page never connected if the first relay of its credential was drained, and never left a drained relay

Status: mended.

**Found by** a tester of a full fleet under faults, in 0.3.0. [The report](../../experiments/a-full-fleet-with-every-kind-of-client.md) has the method.

**Promise.** "`drain` takes a relay, link or site out of use and harms no call" (P222). "Calls leave over 20 s, if there is room elsewhere. TURN calls stay" (runbook). "If it is refused, ICE's checks get error 403 with the reason" (webrtc).

**Trigger.** An idle fleet, and pages on `clients/js`. A call is minted, the operator runs `meshline drain --relay` while it rings, and the callee answers in Firefox.

**Seen.** `drained_first_edge.py answers`: in 2 runs of 2 both pages stayed `connecting`, for the 25 and 45 s that we waited. Neither got `admitted`, `refused` or `error`. It first showed in a record at peak.
With another relay of that site drained it connects in 0.4 s, and Chromium connects in 0.7 s with the same trigger. pion, aiortc, werift and libdatachannel were heard too.
`drained_first_edge.py leaves`: in 2 runs of 2, a Firefox page that was in its call was still at the drained relay 25 and 30 s later. Its audio goes on there.

**Cause,** in 0.3.0. Firefox is given only its first edge's candidate (`clients/js/src/failover.js`, `firstEdges`), and moves only when the page restarts ICE. A drained relay answers its checks and keeps its WebSocket, but sends the party away by asking a successor to bid (`edge/src/drain.rs`; `ice/src/election/edge.rs`, `leave`). Firefox can't follow a bid.
The page's status (`daemon/src/web/protocol.rs`) has `is_cut_off`, and nothing for a drain. ICE is `connected`, so none of the page's timers fires.

**Fix.** A page's status has `is_cut_off` whenever the page should use another relay: this one is drained and does not carry the call, or it has sent a party away that follows no bid. The package of 0.3.0 acts on that field too.
In the call's turn to leave, a drained edge asks its successors for room as it does for Chromium. It then tells the page, with the relay that has room in `move_to`, and Firefox restarts ICE there.

**Set aside.** Telling the page to leave without asking for room. A drain must harm no call when the other relays are full.

**Cost.** One optional field in the status. Firefox has the gap of one ICE restart, which Chromium does not.

**Tests.** "Firefox passes over a relay that is drained…" in `clients/js/test/calls.test.mjs`, and `a_relay_that_can_start_no_call_tells_only_the_pages_whose_calls_it_does_not_carry`. Among [the findings' cases](../../../tests/outside/findings/README.md): `record/drained_first_edge.py answers`, `record/drained_first_edge.py leaves`.
