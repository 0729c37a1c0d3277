# A WebRTC redial is recorded as a failure

Status: open

**How it shows.** Two WebRTC parties leave, and call again under the same name, with new credentials, sockets and streams. Nothing fails, and the sites have three relays.

| they call again after | the merged record |
|---|---|
| 1 to 3 s | has `is_hit`, in 15 of 15 calls. Of those, 7 are called unusable, and 6 of those blame the overlay |
| 8 or 15 s | is right (2 calls) |
| 30 s | blames A's last mile for a gap of 30 s (8 of 8 calls) |

The library's redials are recorded rightly. The false hits would also raise the share of calls that are said to survive a failure.

**Likely cause.** The new connection first checks other candidates, and a sibling takes the leg from its sound edge, often with the cause `edge-failed`. That counts as a failover, with an estimated gap (`relay/src/edge/history.rs`).
After 20 s the first stretch has ended as `vanished`, which is also how a browser hangs up. `LegTotals::of` (`relay/src/record/merge.rs`) takes the time until the next admission for an `absence`.

**Test.** `stock/redial_record.py redial`, also with `WAIT=30`. In its control the second calls have other names.
