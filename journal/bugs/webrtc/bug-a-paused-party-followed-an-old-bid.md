# After a sidecar's pause, calls between two of its parties stayed silent

Status: mended

**Found by** a tester, with pion, libdatachannel and GStreamer. `cc437d93` has it too.

**How it showed.** A sidecar was stopped for 4 to 6 s. Up to all of its calls then carried nothing for as long as they were watched, while it said `admitted`.

**Cause.** An edge that loses its party asks its successors to bid. Their bids waited in the sidecar's sockets, and it followed the last, which was over.
That relay asked the edge, which still claimed the party, since it answered challenges and might only be muted. Any media would have drawn the party back, but the other party had strayed too.

**Fix.** An edge that claims a party which sends it no media draws that party back whenever a candidate asks. This is at the relay, since Chromium follows data by the same rule.

**Cost.** A muted party gets a packet of four bytes every 8 s for each of its candidates.

**Test.** `a_call_outlives_a_pause_of_both_its_sidecars`.
