# A WebRTC redial is recorded as a failure

Status: mended

**How it shows.** Two WebRTC parties leave, and call again under the same name, with new credentials, sockets and streams. Nothing fails, and the sites have three relays.

| they call again after | the merged record |
|---|---|
| 1 to 3 s | has `is_hit`, in 15 of 15 calls. Of those, 7 are called unusable, and 6 of those blame the overlay |
| 8 or 15 s | is right (2 calls) |
| 30 s | blames A's last mile for a gap of 30 s (8 of 8 calls) |

The library's redials are recorded rightly. The false hits would also raise the share of calls that are said to survive a failure.

**Causes.** A bare client hangs up by falling silent, so its edge asks its successors to bid for it, for about 3 s. Nothing withdrew that request.
The new connection echoed a bidder's challenge, and so went to that relay, often at another site. It did so even before it had checked that relay, since the edge had announced its new address.
After 20 s the first stretch has ended as `vanished`, and the merge took the time until the next admission for an absence.

**Fix.** A bid ends, unless the edge has failed, when the party checks with a new ufrag or the edge announces a new address (`end_requested_bid`).
An absence does not count if both parties were silent and the party came back with a new credential (`is_redial`).

**Tried in vain.** Ending bids only at a new check, and ignoring requests for 400 ms after one, changed nothing in the story: the bidder won 1.4 s before the client first checked it.

**What is left.** Parties that both leave, and come back with the *same* credentials, look like parties that were cut off, and are recorded so.

**Tests.** `a_webrtc_call_that_is_dialled_again_is_neither_hit_nor_blamed`, and the case `stock/redial_record.py redial`, also with `WAIT=30`.
