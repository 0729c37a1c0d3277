# A false alarm at the next site silenced calls within a site

Status: mended

**Found by** the WebRTC sweep, on seeds 99200085, 99200342, 99200354 and 99200597.

**How it showed.** One way of a link was cut, and calls that did not cross it fell silent both ways. In a world of two sites, 25 of London's 30 calls were silent for 1.9 s, until the cut ended.

**Cause.** With no quick way round the link, New York took London for dark, and [sent each party one packet](../../decisions/failover/one-watcher-for-each-site.md). A party then sends to New York, in vain, until its edge's next packet draws it back.
But both parties of a call within London were drawn at the same moment. On a short last mile no packet was still on its way, so the edge had nothing to send to either.

**Fix.** An edge whose call has just fallen silent both ways sends its party such a packet too (`ice/election/edge.rs`). The longest gap in that world is now under 200 ms.

**Not chosen.** The successor could withhold its packet when no ping can go round the link. But a fleet of two sites would then lose a round trip in every real outage.

**A second fix.** The edge looks only every 100 ms, so such a call still lost up to eight packets, which broke promise 4 in a short call. In a cut of one way the successor can still be heard, so it now tells each edge that it has drawn its parties (`Message::Drawn`).
The edge then looks as soon as the call can be seen to be silent. A real outage is no slower, and costs one more signal for each pair of relays. An edge of `6a4c57e6` ignores the message.

| the test's world, with four to six nudges | longest gap, ms | runs that break promise 4 |
|---|---|---|
| before | 160 to 180 | 4 of 4 |
| the edge looks 60 ms after the message | 100 to 140 | 3 of 4 |
| **it looks 72 ms after the call's last packet** | 100 | 0 of 6 |

The second row suggests that the message sometimes comes late on the silent trunk. Such a call still loses three or four packets, and more if the message is lost.

**Tests.** `calls_within_a_site_go_on_when_the_next_site_stops_hearing_it`, and `a_false_alarm_at_the_next_site_spoils_no_call` (simulator).
