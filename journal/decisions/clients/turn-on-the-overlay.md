# TURN on the overlay

*Written between `c49b5a5` and `28e5588`, with figures from working copies of that time.*

A stock WebRTC client knows nothing of calls, classes or admission. It has a relayed address, and sends to
others. Traffic between two of the fleet's addresses must still be admitted, repaired and moved like any call.

Figures are from one busy 32-core machine (load average 60 to 100), so real-time ones are rough.
Options without figures were reasoned about and not built.

## Each server runs an ordinary caller

*This, and the separate call for video, were [replaced](turn-without-a-caller.md).*

The other way was to teach the edge about allocations. That would save a trip through the kernel and a
seal for each packet, but would put a second kind of leg into admission, steering and tickets. With a
caller, the relay learns one thing: that the fleet's own issuer may sign for names under one prefix.

In the lab, with 300 audio calls between two edges 70 ms apart, one edge's TURN thread took 0.29 of a core
and its lane 0.17, and memory grew by 25 kB a call. So one TURN thread holds about a thousand audio calls,
which is the first thing to improve if most clients are browsers. None of 150,000 packets was lost, doubled or
misdelivered. With 150 calls, the longest gap was 110 ms through a killed transit relay and 135 ms through a cut
link, with no loss. In virtual time, one call's longest gaps were 98 ms and 105 ms. Two Chromium pages
lost no packet through both faults. Looked for every 50 ms, their longest stall was 61 ms, and 118 ms when
everything shared two cores.

## Audio first, video when it is seen

- *Reserve video for every pair.* It is simplest, and a refusal always comes before the call. But it holds
  1,740 kbit/s where an audio call needs 86, and for every pair that ICE tries. One Chromium call with one
  TURN URL at each end opened five overlay calls in all.
- *Name the class in the credential.* The app would have to change, and both ends agree.
- *Open an audio call, and a video call when video is seen.* Chosen.

The price is the two round trips in which video has only spare room. A synthetic client that starts at
1.4 Mbit/s lost nothing at round trips of 10 and 70 ms, and 29 packets each way at 270 ms. Chromium at 270 ms
lost none of 3,424 as it climbed to 1280×720 and about 0.9 Mbit/s.

Everything moves to the video call once it is admitted. Two calls could take different paths, and a
browser's estimate of bandwidth reads the delays of audio and video as one series.

## The answer waits for admission

*For clients of ICE this was [replaced](admitting-a-turn-call-when-it-is-used.md).*

TURN can refuse only a request, and an Allocate names no peer. So CreatePermission and ChannelBind are held
until the overlay has decided, and get 508 if it refuses. A ChannelBind took 36, 118 and 418 ms at round trips
of 10, 70 and 270 ms. ICE's early checks wait in a short queue.

A permission names only an IP address, so the far server may never hear which call to join. Hence the
knock. It is sent outside the overlay, which has no way to address a port. Sending the first packets
directly was ruled out: a call would seem to work before it was refused.

## Wrong guesses

- The server first shaped video itself, mirroring the edge's bucket, to keep audio safe. A test on full links
  still lost an audio packet: early video had used the audio call's allowance, so audio travelled as spare.
  The cure belonged in the edge, where audio now has the first claim for every caller. The mirror is gone.
- The call's secret was to come from the fleet secret. Half-way through replacing that, two servers
  would disagree. It is a constant; the name keeps calls apart, and the token keeps others out.
- Packets were first dated when read, so those that sat in a paused server's socket would have passed as new.
  A missed deadline now dates them from when the socket was last empty.

## Floods of the TURN port

Beside 20 audio calls, of whose packets half come in at that port. Memory did not move.

| flood | a second | packets lost | longest gap |
|---|---|---|---|
| junk | 370,000 | 0 | 31 ms |
| junk | 860,000 | 0.8% | 64 ms |
| Allocate without a credential | 380,000 | 1.2% | 133 ms |
| Allocate without a credential | 1,290,000 | 31% | 2.2 s |

3,000 idle connections left 1,067 descriptors open, and cost no packet. A connected socket for each client
would keep floods away from media, at the price of batching; it was not tried.
