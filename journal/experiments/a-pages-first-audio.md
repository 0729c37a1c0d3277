# Why a page's first audio was late

The goal is audio within 1.5 s of answering, with the parties 250 ms apart there and back. `clients/js/test/signalling.mjs` gave 1.7 s in Chromium, and 2.5 s on a busier machine. At 330 ms it gave 2.7 s.

| ms after party B joins | what a trace of both parties' packets shows |
|---|---|
| 160, 290, 430 | A offers, B answers, and A has the answer |
| 340, 480 | ICE connects at B, and at A |
| 340, 400, 510, 710 | B sends its DTLS hello. Its edge drops each, since the call is not admitted |
| 1,020, 1,140 | A and B are admitted |
| 1,120 | B's fifth hello passes. The sixth would come at 1,930 |
| 1,520, 1,650 | A and B get audio |

So a call that is admitted a little later waits 0.8 s more for nothing.

**What was tried.** The edge kept the latest flight until admission, and pages made party A the DTLS client, since its edge knows of that first.
Chromium's callee then heard audio after 1.40 to 1.49 s, and its caller after 1.54 s. Firefox took 1.8 to 2.0 s, partly since relays then dropped its longest DTLS datagrams.

**Why that was left out.** With it, the pinned world `slow-last-miles` no longer had four WebRTC calls admitted without a lost packet. That was not traced. Perhaps media then begins before the edge has measured the last mile.

**The second attempt is in.** The edge already held a handshake while it had no standby, and now does so from before admission. It starts to measure the last mile when it lets the hello go, and `slow-last-miles` holds.
Party A's first offer says `a=setup:active`, except in Firefox.

| ms until audio | the callee | the caller |
|---|---|---|
| Chromium, four calls | 1,383 to 1,440 | 1,489 to 1,554 |
| the same on crowded cores, five calls | 1,509 to 1,955 | 1,611 to 2,083 |
| before, on those cores | 2,022 to 2,797 | 1,847 to 2,634 |
| Firefox, three calls | 1,943 to 2,068 | 1,823 to 2,247 |

Firefox took 3 to 25 s while the cores were overloaded, which was not traced.

**It flipped a pinned world.** In `webrtc-roams-then-edge-dies`, one call now connected 4 ms before its address changed, so its edge knew no stream to follow. Its next check led to nothing, on a link that loses 1%, and the candidate after that was not asked until the edge's next plea: 1.58 s in all.
An edge that has lost its party now hands it to a candidate as soon as that first offers, which left 1.00 s. And a candidate repeats its first challenge once.
The world passes since, perhaps only because its losses now fall elsewhere. On 200 other seeds it never fails, before or after.

**Not tried.** The hello could pass before admission, with only its answer held back, which would save another 0.1 s. And the caller could connect ICE while it rings.
