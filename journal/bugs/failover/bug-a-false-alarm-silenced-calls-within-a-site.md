# A false alarm at the next site silenced calls within a site

Status: partly mended

**Found by** the WebRTC sweep, on seeds 99200085, 99200342, 99200354 and 99200597.

**How it showed.** One way of a link was cut, and calls that did not cross it fell silent both ways. In a world of two sites, 25 of London's 30 calls were silent for 1.9 s, until the cut ended.

**Cause.** With no quick way round the link, New York took London for dark, and [sent each party one packet](../../decisions/failover/one-watcher-for-each-site.md). A party then sends to New York, in vain, until its edge's next packet draws it back.
But both parties of a call within London were drawn at the same moment. On a short last mile no packet was still on its way, so the edge had nothing to send to either.

**Fix.** An edge whose call has just fallen silent both ways sends its party such a packet too (`ice/election/edge.rs`). The longest gap in that world is now under 200 ms.

**Not chosen.** The successor could withhold its packet when no ping can go round the link. But a fleet of two sites would then lose a round trip in every real outage.

**What is left.** The edge looks every 100 ms, so such a call still loses up to eight packets, which the judge counts against promise 4 in a short call.

**Tests.** `calls_within_a_site_go_on_when_the_next_site_stops_hearing_it`, and `known_issue_a_false_alarm_at_the_next_site_costs_calls_some_packets` (simulator).
