# Redundant audio on a lossy last mile

Code: `clients/js/src/redundancy.js`.

**The problem.** The overlay repairs its own links, but edges have no keys, so they can't repair a WebRTC party's last mile. A tester's hints said that RED (RFC 2198) helps, on a rig that was later found faulty.
RED doubles the audio, and admission reserves 40 kbit/s.

## What was measured

Chromium at both ends, from London to Singapore, each behind a NAT, on a shared machine. One last mile lost packets both ways. All the calls of a row ran at once, so they had the same network.
There were two runs of 40 s, and each gave both directions. The speech was synthetic: one English voice. Opus had its own in-band FEC throughout, as browsers have by default.

Concealed audio, in percent, from the least to the most of the four:

| loss | direct | direct, RED | Meshline | **Meshline, RED** | Meshline, RED at 15 kbit/s |
|---|---|---|---|---|---|
| 4% | 0.5 to 0.7 | 0 to 0.1 | 0.4 to 0.8 | **0** | 0.1 to 0.3 |
| 10% | 1.3 to 1.9 | 0.1 to 0.5 | 1.7 to 3.2 | **0.2 to 0.8** | 0.6 to 1.3 |
| 10%, in bursts of three | 2.0 to 2.5 | 0.1 to 0.4 | 2.1 to 4.1 | **0.1 to 0.3** | 0.6 to 1.6 |
| 20% | 5.4 to 6.8 | 1.1 to 1.3 | 6.0 to 9.9 | **1.7 to 1.8** | 2.9 to 4.3 |
| kbit/s, with no loss | 30 | 63 | 30 | 63 | 29 |

Wideband PESQ of what the receiver played, where 4.6 is best. Each is the mean of 11 to 15 pieces of 10 s, or of 6 with no loss. Single pieces differ from it by up to 1.2.

| loss | direct | direct, RED | Meshline | **Meshline, RED** | Meshline, RED at 15 kbit/s |
|---|---|---|---|---|---|
| none | 4.0 | 4.1 | 4.3 | 4.3 | 3.7 |
| 4% | 3.7 | 4.0 | 3.8 | **4.1** | 3.5 |
| 10% | 3.5 | 3.8 | 3.4 | **3.7** | 3.2 |
| 10%, in bursts of three | 2.9 | 3.8 | 3.0 | **3.8** | 2.9 |
| 20% | 2.2 | 3.1 | 2.2 | **2.8** | 2.2 |

RED adds about 20 ms to the receiver's buffer. Meshline concealed somewhat more than the direct call, above all in the first run, in which its buffers also grew to 80 to 280 ms. That was not traced.

## The wrong guess: half the rate

Two copies at 15 kbit/s are as long as one usual packet. So a call would keep to its reservation, and a narrow link would get no more load. That halves the concealed audio, which was the measure that had been asked for.
It was built: "Send audio twice at half the rate under steady loss". Then PESQ showed that it is **no better than doing nothing,** and worse at 4 to 10%. The lower rate takes as much as the repair gives. At 20 kbit/s, in one run, it gained only at 4%.
So RED runs at the full rate.

## How it is turned on

| option | result |
|---|---|
| `setParameters` with the `codec` RED | Chromium accepts that, and goes on sending plain Opus |
| Always on | It doubles every call's audio, for no gain without loss |
| The receiver asks, by a new offer | The receiver must have the package, and signalling must work under that loss. Not built |
| **The sender puts RED first in the other party's description, and sets that again** | No signalling, and any libwebrtc can receive. An ICE restart already sets a description in this way |

The sender goes by the receiver's RTCP reports, which come every 5 s. A failover spoils one, so three in a row must show 3%. In trials that took 14 to 23 s.
If the loss then grows by half and five points, RED may be the cause, so it ends. It comes back only if the loss stays high without it. That rule was tested on made-up reports, and not on a narrow link.

Native libwebrtc with the package, behind 10% loss both ways, sent RED to a page and to a TURN user without the package, and none to pion, which does not offer it. That was one run of 45 s, with no error and no gap over 120 ms.

A page's check of late packets looked only at plain Opus, so RED would have turned it off. It now stamps the latest frame of a RED packet.

## Admission

No relay changed. An edge already [measures audio that is over its reservation](../../bugs/admission/bug-media-within-its-rate-is-over-its-reservation.md), and claims that on the call's path. A story now shows that it does so for audio that grows in mid-call.
The excess travels as best effort, so it can't harm other calls. In `tests/outside/webrtc/lossy.mjs`, a link of 0.24 Mbit/s admits a second call of Chromium beside one of Opus, and refuses it beside RED or G.711.

That trial first had two edges at each site, and G.711 was then refused at 0.24 and 0.26 Mbit/s, and admitted at 0.25. The likely cause is that a new call is expected to be like the last ones *at its own edge*; by G.711's real rate both calls fit. With one edge the outcome was the same in each run.

**A rate in the token was not built.** So calls of G.711 that come within a second, or muted, can still overbook a link, and a backup has no room for the excess.
Reserving a little video in its place does not work for a WebRTC party, whose edge releases unused video after 15 s.

## Two holes in the check of age

A reader found that the first version loosened a page's own check in two ways. Both fixes have tests in `redundancy.test.mjs`.

- A page with an earlier package looks only at plain Opus, so it dropped nothing while it was sent RED. Descriptions that go by messages now say `takesRed`, and a page without that is sent none.
- A frame that was dropped as late could be played from the next packet. A page now takes a late copy out. A party that has only its edge's check can still play a copy that is one packet's time over the deadline.

The trials above were made before these fixes.
