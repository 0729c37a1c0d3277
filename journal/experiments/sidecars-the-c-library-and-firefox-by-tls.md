# Sidecars under faults, the C library, and Firefox by TLS

A tester of the clients and connectors tried these on the program of `bf85ed7c`, on three shared cores, with no added delay. The scripts that were kept are in `tests/outside/findings/servers`.
The server was the rig's, which is ICE-lite on one port. No real SFU was run.

## Found

- [A listener is silent for good if an SFU sends one stream in several calls](../bugs/webrtc/bug-one-stream-in-many-calls-silences-a-listener.md).
- [A server's media comes late if it queues before its sidecar](../bugs/packet-age/bug-a-queue-before-a-sidecar-goes-unseen.md).
- [A call that begins during a cut keeps two edges](../bugs/webrtc/bug-a-call-from-during-a-cut-keeps-two-edges.md).
- Firefox by TURN [ends after its credential](../bugs/pages/bug-firefox-by-turn-ends-after-its-credential.md), and [fails over ever more slowly](../bugs/pages/bug-firefox-by-turn-fails-over-ever-more-slowly.md).
- A sidecar [misses a denial](../bugs/webrtc/bug-a-sidecar-misses-a-denial.md), and [a prompt retry is refused](../bugs/webrtc/bug-a-sidecars-prompt-retry-is-refused.md).

## Held

| what | result |
|---|---|
| The sidecar down or paused for 3 to 26 s, or its server silent for 28 s, mostly after the credential's expiry | media was back within 0.21 s, and the next failover took under 0.1 s |
| An edge killed, restarted, stopped, paused, or cut off in three ways, with either party muted or neither: 84 faults under six calls | the longest gap was 0.55 s, and no packet was late, repeated or another call's |
| A party deleted and added again, or taken over by a new connection, 12 times | heard within 0.05 s |
| 3 to 70 streams of audio in one call, and an edge's death | each lost only a few packets |
| 36 calls that began just after a relay's restart | no gap over 0.06 s |
| 115 calls between two sidecars, each with its own SSRC, through five faults | no gap over 0.25 s beyond a sidecar's own absence |
| The C library (`library_chaos.py`, three seeds): 218 kills, rejoins, pauses and blocks of UDP | of 35,626 acknowledged messages none was lost, out of order or repeated without its mark. Of 93,010 packets none was late, repeated or wrong |
| Firefox by `turns:`, from the start and from mid-call | it connected in 2 s, and its first failover took 0.35 to 0.66 s |

`sidecar_chaos.py` found the first bug, and fails until that is mended.

## Leads

- Firefox refuses `turns:` to an IP address, so a fleet with `web=wss://IP` gives it no way in by TLS. The manual does not say so.
- After about 22 restarts by TURN, Firefox's next should take longer than `TURN_RESTART_MS`, and never finish. `failOverTurn` may slow down in the same way.
- A sidecar refuses parties only by how busy it is when they are added. A rush of calls, or video that begins later, could then degrade its admitted calls. By reading.
- An ICE restart makes a sidecar drop the server's old pair at once, so media stops for as long as the signalling takes. By reading.
- Not tried: a sidecar at 800 parties, or at a floating address; the Rust library except through C; a room's renewed credential; and whether a record counts what a page drops as late.
