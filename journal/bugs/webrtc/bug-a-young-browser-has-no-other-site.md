# A browser whose site goes dark in its first seconds is silent for up to 2 s

Status: mended

**How it shows.** In the fault table's row `site-outage`, with four seeds from 96,100,000, three calls had gaps in audio of 1.7 to 2.1 s. No other had one of 1 s.
All three were short WebRTC calls. The one that was traced had begun 0.3 s before the outage.

**Cause.** Once connected, a browser checks one more candidate every 480 ms, and its home's relays come first. It follows no relay that it has not checked, and none of those has its ticket.
[A new call waits for one successor](bug-webrtc-young-call.md), which is a sibling.

| what would mend it | why it was not built |
|---|---|
| hold the handshake until a relay at another site has offered | every call would take about a second longer to connect |
| list another site's relay second | a young call would then leave its site when only its edge dies, which is far more common |
| list another site's relay third, and send it the ticket before it has heard the party | it changes the credential's format, and still leaves a gap of up to 0.9 s |

**Fix** (`ice/session/first_answer.rs`). Until some candidate has answered, a browser checks one every 48 ms. So the candidates hold their first answers until it has reached the first one at another site.
That is 208 ms after its first check with four candidates at home, and 64 ms with one. A challenge leaves at once, so the edge is chosen and the call admitted meanwhile.
The answer is sent again 48 ms later. In one pinned world a standby's was lost, and the party could not follow that standby until its next check, 2.2 s later.

**Cost.** The simulator's browser now connects sooner, since it no longer waits 480 ms for a successor: the median set-up in `dark-hub.toml` fell from 611 to 314 ms.
Real Chromium goes on checking every 60 ms after its first answer, and so never had this bug. The first version of the fix cost it 0.3 s: its first audio came after 1,270 ms, against 970 (medians of 12 calls, on a busy machine).
An offerer's first check meets a role conflict, and it comes back only after all the other candidates, when the wait had still to begin. The wait now ends at twice its length after the first check of any kind. Six calls then took 810 ms, against 945.

**A relay of an earlier version answers at once.** In a lab with both versions, 5 calls of 50 stuck in their handshake. The second candidate had become the edge, and the first then took the party from it with no ticket.
A lost answer could always do that. The first now asks the candidates that have offered themselves once more, before it bids. Why an edge that wins so is never admitted was not traced.

**What it uncovered.** A party that had waited for the other could now begin its media a few milliseconds after its admission. Its first frame was dated by its last echo, 480 ms before, and was dropped as late
(two seeds of 300 in the WebRTC sweep). The edge now challenges it as it is admitted.

**Test.** `a_young_browser_leaves_a_dark_site_within_a_second` (simulator) and `a_call_whose_site_goes_dark_as_it_connects_goes_on` (relay).
