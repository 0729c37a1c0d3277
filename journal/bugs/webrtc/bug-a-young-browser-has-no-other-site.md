# A browser whose site goes dark in its first seconds is silent for up to 2 s

Status: open

**How it shows.** In the fault table's row `site-outage`, with four seeds from 96,100,000, three calls had gaps in audio of 1.7 to 2.1 s. No other had one of 1 s.
All three were short WebRTC calls. The one that was traced had begun 0.3 s before the outage.

**Cause.** Most likely this. Once connected, a browser checks one more candidate every 480 ms, and its home's relays come first. It follows no relay that it has not checked, and none of those has its ticket.
[A new call waits for one successor](bug-webrtc-young-call.md), which is a sibling.

| what would mend it | why it was not built |
|---|---|
| hold the handshake until a relay at another site has offered | every call would take about a second longer to connect |
| list another site's relay second | a young call would then leave its site when only its edge dies, which is far more common |

**Test.** Expected to fail: `known_issue_a_young_browser_is_slow_to_leave_a_dark_site`. `meshline sim faults --rows site-outage --first 96100000` shows it, on measured round trips.
