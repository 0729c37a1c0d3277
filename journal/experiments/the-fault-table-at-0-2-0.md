# The fault table at 0.2.0

`meshline sim faults` ran at `42313ddb`, on four fresh seeds, with WonderNetwork's round trips. [The last table](../decisions/testing/the-fault-table.md) had other seeds, so part of each difference is chance.

| | `61ee3f41`, one seed | `2cf4a198` | now | aim |
|---|---|---|---|---|
| mean, % | 86.1 | 91.5 | **93.1** | 94 |
| without site outages | 90.7 | 95.5 | 97.2 | 96.5 |
| WebRTC video on radio, without them | | 87.6 | 92.2 | 90 |
| library audio in an outage | | 95 and 85 | 94 and 80 | 80 |

The mean misses its aim for two rows. In a site's outage, WebRTC parties and video still have gaps of over 200 ms. A long link that is cut one way freezes video for its round trip.

| fault | library audio clean | library audio radio | library video clean | library video radio | webrtc audio clean | webrtc audio radio | webrtc video clean | webrtc video radio | calls in a cell |
|---|---|---|---|---|---|---|---|---|---|
| none | 100 | 100 | 100 | 100 | 100 | 99 | 100 | 97 | 126-185 |
| edge-crash | 99 | 100 | 100 | 100 | 100 | 95 | 100 | 91 | 84-142 |
| gateway-crash | 100 | 100 | 100 | 100 | 100 | 100 | 99 | 100 | 130-222 |
| pause | 99 | 99 | 100 | 100 | 100 | 97 | 100 | 91 | 127-178 |
| drain | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 99 | 127-178 |
| relay-loses-10 | 100 | 100 | 100 | 99 | 100 | 100 | 97 | 97 | 128-181 |
| relay-loses-30 | 100 | 100 | 95 | 89 | 100 | 99 | 97 | 87 | 128-178 |
| cut | 100 | 100 | 95 | 91 | 100 | 100 | 97 | 90 | 85-135 |
| one-way-cut | 100 | 100 | 60 | 52 | 100 | 99 | 50 | 49 | 84-135 |
| link-loses-10 | 100 | 100 | 99 | 100 | 100 | 99 | 100 | 97 | 84-150 |
| delay-plus-100 | 100 | 100 | 100 | 99 | 100 | 100 | 100 | 99 | 85-135 |
| half-tail-drop | 100 | 100 | 97 | 96 | 100 | 98 | 95 | 96 | 85-135 |
| half-deep-queue | 98 | 98 | 100 | 100 | 98 | 100 | 100 | 98 | 85-135 |
| half-codel | 100 | 100 | 100 | 100 | 100 | 99 | 100 | 98 | 86-135 |
| half-policer | 100 | 100 | 90 | 92 | 100 | 100 | 92 | 89 | 84-135 |
| site-outage | 94 | 80 | 25 | 4 | 12 | 11 | 0 | 0 | 95-151 |
| new-address | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 98 | 107-144 |
| stall-120 | 100 | 100 | 100 | 100 | 100 | 100 | 100 | 98 | 107-144 |
| mean | 99.5 | 98.7 | 91.8 | 89.5 | 94.7 | 94.0 | 89.8 | 86.8 | **93.10** |
| without site outages | 99.8 | 99.8 | 96.0 | 94.9 | 99.9 | 99.2 | 95.4 | 92.2 | **97.15** |

| fault | bytes between sites | admitted | refused | needless changes of edge | longest audio gap, ms | runs that broke a promise | why unusable |
|---|---|---|---|---|---|---|---|
| none | 1.354 | 1234 | 0 | 6 | - | none | none |
| edge-crash | 1.356 | 1230 | 0 | 9 | 192 | none | audio loss 9, audio slow 1, video loss 8 |
| gateway-crash | 1.359 | 1233 | 0 | 3 | 150 | none | video loss 1 |
| pause | 1.355 | 1231 | 0 | 7 | 201 | admission 1 | audio gap 1, audio loss 7, audio slow 1, video loss 11 |
| drain | 1.354 | 1232 | 0 | 9 | 112 | none | video loss 1 |
| relay-loses-10 | 1.380 | 1234 | 0 | 26 | 121 | none | audio loss 1, video gap 6, video loss 2 |
| relay-loses-30 | 1.375 | 1234 | 0 | 28 | 158 | none | audio loss 2, video gap 41, video loss 2, video withheld 2 |
| cut | 1.452 | 1233 | 0 | 8 | 161 | none | video gap 23, video loss 1 |
| one-way-cut | 1.449 | 1233 | 0 | 5 | 188 | none | audio loss 1, video gap 162, video loss 4 |
| link-loses-10 | 1.321 | 1234 | 0 | 5 | 116 | none | audio loss 1, video gap 1, video loss 3 |
| delay-plus-100 | 1.508 | 1233 | 0 | 3 | 158 | none | video gap 1, video loss 1 |
| half-tail-drop | 1.400 | 1234 | 0 | 4 | 125 | none | audio loss 3, video gap 13, video loss 2, video withheld 1 |
| half-deep-queue | 1.389 | 1234 | 0 | 5 | 217 | none | audio gap 8, video loss 2 |
| half-codel | 1.392 | 1234 | 0 | 0 | 199 | none | audio loss 1, video gap 1, video loss 1 |
| half-policer | 1.385 | 1234 | 0 | 10 | 131 | none | video gap 30, video loss 2 |
| site-outage | 1.361 | 1206 | 23 | 93 | 1795 | admission 1 | audio gap 521, audio loss 458, audio slow 3, video gap 363, video loss 213, video slow 3, video withheld 65 |
| new-address | 1.355 | 1234 | 0 | 5 | 143 | none | video loss 2 |
| stall-120 | 1.355 | 1234 | 0 | 6 | 189 | none | video loss 2 |

## The sweeps

Of 2,000 seeds from 97,000,000, 14 fail the first sweep, 45 the second, and 190 with WebRTC. The aims are 5, 5 and 20. On other seeds `2cf4a198` had 21, 46 and 188.

Seed 97000522 with WebRTC **delivers packets late.** A lone edge is cut off, and a link then has a queue of 295 ms. `61ee3f41` and `2cf4a198` do so too, with fewer packets in its first two calls.
It looks like packets that are [held up after the last edge](../bugs/packet-age/bug-held-up-after-the-last-edge.md), but was not traced.

Of 100,000 fresh random histories at each of the windows 1, 8 and 256, one failed, for [a known limit](../bugs/call-control/bug-what-a-loss-of-disks-leaves-in-doubt.md).
