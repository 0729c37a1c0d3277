# Relays drop packets that a WebRTC party's last mile had left in time

Status: open

**How it showed.** When the judge began to [leave out only the packets that a last mile lost or held](../../decisions/testing/leaving-out-a-last-miles-packets.md), three pinned worlds broke promise 4.
The relays had not changed. The judge's allowances had covered these losses.

| world | what is left when the last miles' packets are left out |
|---|---|
| `uplink-queue-silences-downlink` | gaps of 220 to 280 ms as the uplink's queue fills, and 2 to 5% of a stream lost |
| `uplink-outlasts-the-call` | gaps of 1.1 and 1.3 s, which break promise 1 too |
| `away-from-a-full-home` | 8 of 666 packets of video lost, where 6 are allowed. The last miles lost 23 more, or they fell in a fault. It passes for now, probably only by timing |

**Cause.** Not traced. In the first two the packets waited in the uplink's queue, and the best path would still have brought them within 400 ms.
An edge adds [margins to a stock client's age](../../decisions/clients/a-packets-age-for-a-stock-client.md), so it probably took them for late. The third has relays of 13.5 Mbit/s.

**Tests.** The first two worlds are in `crates/testing/sim/tests/promises/known-issues.txt`.
`known_issue_media_stops_behind_that_queue` holds the first world to promise 1 as its parties heard it, with nothing left out.
