# What breaks the first promise in the sweeps

These are the seeds that broke promise 1 at `6e28a7f`, of 5,000 in each sweep from 73,000,000. Each was run again with the fate of every packet shown.
All of the first sweep's were traced. Of the others about fifty were, and the rest were sorted by their faults, their paths' delays and the stream that stopped.

## The first sweep

Three of these 16 failed at `84367a9` too. So most of the rise was the work of our own fixes, and not of the stricter judge.

| seeds, less 73,000,000 | cause | new? | now |
|---|---|---|---|
| 839, 1323, 2836, 3121, 3884, 4462 | The only path takes 364 to 392 ms, and is [in time by less than its last miles take](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md) | yes: it is the price of delivering nothing late | no fix is possible |
| 90, 2258, 2308, 3399 | [A link grew longer and lossy](../bugs/congestion/bug-a-longer-link-held-up-fresh-media.md) | all but 2308 | pass; 2258, whose path takes 374 ms, only by timing |
| 3409 | A link of a path of 289 ms narrowed, and the request for less video came too late | no | passes, with the same fixes |
| 3976, 4651 | [A short queue was measured too low](../bugs/congestion/bug-a-short-queue-was-measured-too-low.md) | the brake is new, and so is the judge of trickles | pass |
| 1450 | [Calls gave way, and their audio starved](../bugs/admission/bug-a-call-that-gave-way-was-silent.md) | yes | audio is mended; video has a gap of about 1 s |
| 616, 4003 | A relay with no sibling [loses over half](../bugs/failover/bug-a-lone-relay-loses-half.md) | by chance; other seeds failed before | open |

## The second sweep, and the same with WebRTC

| cause | library | WebRTC | now |
|---|---|---|---|
| A party's own last mile is too narrow for its video | 4 | 254 | [no relay can help a stock client](../bugs/webrtc/bug-webrtc-overfills-its-own-uplink.md); [open for the library](../bugs/congestion/bug-a-last-mile-narrows.md) |
| A link is congested, mostly with no way round | 12 | 125 | [partly](../bugs/congestion/bug-deep-queue.md) [mended](../bugs/webrtc/bug-webrtc-shaper-spoils-video.md) |
| The only path is within the receiver's margin, or near it | 14 | 68 | [no fix is possible](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md) |
| A site's only relay fails, or returns | 1 | 27 | [partly mended](../bugs/webrtc/bug-webrtc-distant-fallback-site.md) |
| No failure is in force | 0 | 20 | [mended](../bugs/webrtc/bug-a-browser-sent-to-its-former-edge.md) where a party had moved; [the rest are open](../bugs/webrtc/bug-webrtc-gaps-that-are-left.md) |
| A relay loses 28 to 59% | 2 | 12 | [open](../bugs/webrtc/bug-webrtc-gaps-that-are-left.md) |
| A link's MTU falls | 1 | 6 | [partly mended](../bugs/congestion/bug-a-fall-in-mtu-was-taken-for-congestion.md) |
| Other | 0 | 13 | two are [mended](../bugs/webrtc/bug-a-browser-sent-to-its-former-edge.md) |
| **all** | **34** | **525** | |

With jitter on its last miles, a stock client's margin silences paths from about 260 ms. Each last mile counts in full, and jitter is taken for stalls of the host.

## The WebRTC sweep again

Of 200 seeds from 57,000,000, 35 broke promise 1 or 4 at `161ee140`, by the judge that still blamed relays for a party's own last mile. The shorter lease and the holding of packets left that at 38, since few of the failures have to do with a takeover.
Eleven seeds in which no last mile narrows were looked at. Each is given by its last three digits.

| seeds | cause | with library clients |
|---|---|---|
| 007, 033, 122, 164; probably 083 and 104 | A link's congestion has ended, but its estimate takes 3.5 s to recover. The edge drops frames meanwhile | they pass. The library is told to send less, which the judge excuses for longer |
| 007, 033 | The only link is congested, and few [whole frames](../bugs/webrtc/bug-webrtc-shaper-spoils-video.md) cross it | they pass |
| 008, 044, 096, 131 | Nearly nothing arrives on the only path left, which is very long. It is presumably [within the last edge's margin](../bugs/packet-age/bug-silent-on-a-path-just-in-time.md) | 131 fails and 044 passes; the others were not run |
| 079 | Relays of 8 Mbit/s are [overfilled](../bugs/webrtc/bug-webrtc-fills-a-small-relay.md) | it fails |

None was mended. A narrower margin for a party that has shown no stall would help only the simulator's perfect hosts, and risk promise 2 on real ones.

By the mended judge, 16 of the first 156 seeds to finish failed some check, in a sweep from 57,200,000 that was stopped early.
