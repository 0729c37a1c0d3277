# A queue towards a WebRTC party silences what it sends

Status: partly mended.

**Found by** a tester of the fixes to ICE's election and the sidecar, on real processes.

**How it showed.** For 12 s, all that was sent to three parties waited 0.35 s. What they sent met no queue, and its timestamps kept time. The other parties heard almost nothing until the queue was gone.

| the wait is | lost, of about 1,680 | with 0.3.0 | with a wait of 0.15 s |
|---|---|---|---|
| between a sidecar and its server | 1,615 | 0 | 0 |
| only in the server's answers to ICE's checks, by 0.5 s | 1,626 | 0 | 0 |
| on the downlink of a party that does ICE as Chromium does | 1,590 | 1,570 | 0 |

A wait that grows to 0.6 s in 5 s does the same. So does a constant delay of 0.22 s each way between a sidecar and its server, though not one of 0.16 s.

**Cause.** An edge whose echoes are 250 ms late asks its successors to bid (`UNANSWERED`, in `ice/src/election/edge.rs`). The three parties changed edges 65 times.
Each new edge begins a stream as old as its first echo allows, and drops its packets as late.

Servers have been exposed to that since [their echoes wait for them](../packet-age/bug-a-queue-before-a-sidecar-goes-unseen.md). `Echoes::send` holds an echo for a whole round trip to the server, though only the way back delays the server's media.

**Mended for servers.** The sidecar holds echoes only while its server's timestamps lag. Both of those cases then lost none of 1,657 packets.

**What is left** is the third row, which 0.3.0 has too. An edge should keep a party whose echoes still come and whose media keeps time.

**Test.** Among the findings' cases: `heirs/downlink.py sidecar`, `heirs/downlink.py answers`, `heirs/downlink.py browser`.
