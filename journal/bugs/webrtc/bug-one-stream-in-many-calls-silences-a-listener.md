# A listener is silent for good if an SFU sends one stream in several calls

Status: mended.

**Found by** a tester of the clients and connectors, in random faults under calls of two sidecars.

**How it showed.** An SFU forwarded one speaker to 12 listeners, with the speaker's own SSRC and numbers. Each of these silenced listeners, most of them for the 30 s that were watched:

| trigger | listeners, in each of two runs |
|---|---|
| the SFU leaves 3 s out for one listener | 1 of 12 |
| the sidecar is down for 3 s | 1 of 12 |
| a failover to a relay that was the edge earlier | 5 and 6 of 24 |

The sidecar said `admitted`, and the edge counted `ice_without_consent`. With an SSRC for each call, nobody was silent.

**Cause.** The packet is over 100 numbers from the session's `position`, and another listener's session is one packet behind it. So `Agent::is_newcomers` drops it as that call's, and the position stays old.
The sidecar's signed echo lifts the verdict, but `review_newcomer` only learns the SSRC. The next packet is judged afresh, in the same way.

**A possible fix.** When the party proves its address, its position becomes the supposed newcomer's.

**Fix.** When the party proves its address, its position moves to where the supposed newcomer's was (`review_newcomer`). A first test passed without the fix, since its two calls had different edges.

**Tests.** `a_listener_hears_a_stream_again_after_it_has_skipped_to_where_that_is_in_another_call`. Among the findings' cases: `servers/one_stream.py skip`, `restart` and `return`.
