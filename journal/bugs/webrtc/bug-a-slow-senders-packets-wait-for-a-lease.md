# A slow sender's packets wait for a lease until they are late

Status: mended

**How it shows.** A WebRTC party has a slow last mile, and a token with a longer deadline. Its call is admitted, and after a second the other party hears nothing more. `meshline trace` shows a healthy call.
It needs three relays or more at the listener's site. Every test of deadlines had two.

| tokens, sender and listener | last mile, each way | of 200 packets, with two relays a site | with three |
|---|---|---|---|
| 800 and 800 ms | 300 ms | 200 | 0 |
| 800 and 400 ms | 110 ms | 200 | 0 |

The listener's edge also forwards each waiting packet again at every reading of a trunk: 206,669 times for 756 packets. The library and TURN are not affected.

**Cause.** The ingress edge [moves the extra time into the error](../../decisions/clients/a-longer-deadline-for-slow-last-miles.md) of a packet's send time. That keeps the earliest time, but puts the latest as far into the future.
An edge that has a witness sends a packet only once its lease covers that latest time (`ice/src/custody.rs`). So the packet waits as long again as its last mile's RTT.

**Fix.** No packet is sent after it has arrived, so custody takes the earlier of those two times. The standby goes by the earliest send time, which is unchanged, so no packet can come twice. Both rows now have 200.

At first that was done only for a listener with a longer deadline, for fear of changing the timing of usual calls. It does not: their latest send time is not in the future.
On 300 fresh seeds of `--realistic --webrtc`, from 910,000, the same number failed (35), and the same share of calls stayed usable.

**Tests.** `stock/satellite.py both` and `one`; `a_browser_hears_a_satellite_through_an_edge_that_needs_a_lease`.
