# An edge that returned made sound calls give way

Status: mended

**How it showed.** On a full link, an edge was paused or cut off for 2 to 3 s, and its parties moved. When it returned, two other calls lost their video for seconds.
That took 7 of 12 lengths of pause with the library, and 2 of 6 lengths of isolation with WebRTC. It came in with [pre-emption](../admission/bug-too-many-admitted.md).

**Cause.** The leader asks each edge which parties are really there. The old edge named those that had left, so they were counted twice, and the newest calls were revoked.
It took datagrams that had waited in its socket through the pause for fresh. And it never took a WebRTC party for silent.

**Fix.** A caller's silence is counted from when its last datagram would have come without waiting. A WebRTC party counts only if its media has arrived in the last 600 ms.

**What it cost.** A WebRTC party that sends nothing is neither counted nor revoked until it does.

**Tests.** `an_edge_that_wakes_costs_no_call_its_reservation` in `relay/tests/stories/overbooking.rs`, and `an_edge_that_returns_to_a_full_link_costs_no_call_its_reservation` in `sim/tests/found`.
