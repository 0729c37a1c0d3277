# A stalled TCP connection: stop writing, and do not reset it

**The problem.** A stock client on TCP was handed seconds of old media after one stall of its last mile, in either direction.
A frame's expiry was checked only as it was written, and the kernel's queue was limited in bytes: 32 KiB for TURN, which is over 7 s of audio.
We had written that no relay could prevent this. But with only the uplink cut, the late packets had not even left the relay's host.

## Stop writing

The socket notes when each frame of media was written. If the oldest that the client has not acknowledged is older than the kernel's RTT, twice its variation and 40 ms, nothing more is written (`daemon/src/tcp/unacknowledged.rs`).

| choice | why |
|---|---|
| The next frame waits, and is dropped only if it expires | a client that delays its acknowledgements for longer than Linux does would otherwise lose media with no fault |
| The wait is in `flush`, before the frame is handed to TLS | TLS numbers a frame as it takes it, so one that is dropped later costs the connection |
| The smoothed RTT, and not the least | a queue on the uplink delays acknowledgements, and would [silence a sound downlink](a-queue-on-the-uplink.md). The price is that a standing queue on the way down is not limited |
| `SIOCOUTQ` is read only once a frame is 40 ms old | that is at most 25 system calls a second on a sound connection |

These are the late packets in three stalls of 3 s, in a call of audio on real processes (`stock/tcp_stall.py`). Each is one run, on a busy machine.

| client, and what is dropped | before | no writes in a stall | with a reset too, since deleted |
|---|---|---|---|
| TURN, the way down | 483 | 10 | the same |
| TURN over TLS, the way down | 489 | 9 | the same |
| TURN, the way up | 405 | 0 | the same |
| WebRTC, the way down | 56 | 10 | 0 |

Those that are left were sent in the first 70 ms of a stall. The case allows 250 ms.

## Reset

Only a reset (`SO_LINGER` 0) takes back what was written. It ends a TURN client's allocation, and so its call. The library drops late packets itself.
We guessed that Chromium's ICE would give up its candidate too, as it does when a relay restarts. It does not: it connects again, and is heard after its next check.

This is the longest gap in Chromium's audio, for both parties of two calls each, when a firewall stalled all its connections. It then let them go on, or reset them.

| stall | no reset | reset |
|---|---|---|
| 0.6 s | 0.8 to 2.4 s | 2.5 to 2.8 s |
| 3 s | 3.1 to 4.0 s | 4.0 to 4.1 s |

With the relay's own reset, the gaps were 1.0 to 1.1 s and 4.3 to 4.5 s. After a stall of 7 s they were 14.4 to 15.0 s, against 9.5 to 13.7 s at `61ee3f41`.

So a reset seemed to cost about a second, and it ended three late packets. At first we therefore reset libwebrtc's connection when a frame was 400 ms old.

That was wrong, since we had measured only single stalls. Under steady loss the reset came again and again, and [silenced the call both ways](../../bugs/webrtc/bug-resets-silence-a-lossy-tcp-client.md).
A longer threshold, or a limit of one reset a minute, would still lengthen the gap after a long stall. So we tried neither, and deleted the reset.

## What is left

Every stock client gets the packets of a stall's first moments late. A page with `clients/js` drops them itself.

## The late packet from the client

In one run with the way down cut, one packet *from* a TURN client without ICE was delivered 2.9 s old. Its own kernel had held its packets, for want of acknowledgements.
The test's sender stamps its packets by the clock, so two in a row sometimes share a timestamp. The server took such a packet for part of a telephone's key, and gave it the wait from before the stall.
If it was the first after the stall, it alone passed. We could not make that run happen again, but a story with those timestamps shows just this, and [it is mended](an-unknown-age-counts-as-old.md).
