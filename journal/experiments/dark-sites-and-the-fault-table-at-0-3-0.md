# Dark sites, the fault table and the sweeps at 0.3.0

These were run with the changes for [a lone neighbour](../decisions/admission/time-for-a-lone-neighbour.md) and [a false alarm](../bugs/failover/bug-a-false-alarm-silenced-calls-within-a-site.md), and before that day's changes to TURN and to speed. The simulator had WonderNetwork's round trips.

## Dark sites at the peak

Three runs of `bench peak --parallel` on 32 EPYC cores, with seeds 41 to 43, in turn with `6a4c57e6` for two rows. The new program ran two or three rows at once, and the old one two. The cores waited 5 to 103 s for their host in each run.

| row | calls | usable of those hit, % | median gap, ms | longest |
|---|---|---|---|---|
| `sites-dark` | 1,509, 1,549, 1,532 | 100, 100, 100 | 120, 119, 115 | 188, 146, 150 |
| `sites-restart` | 1,534, 1,552, 1,827 | 100, 100, 100 | 129, 124, 121 | 145, 159, 149 |
| the same at `6a4c57e6` | 1,542, 1,667, 1,712 | 1.8, 1.5, 0.5 | 277, 298, 323 | 374, 385, 440 |
| `neighbour-dark` | 1,272, 1,172, 1,337 | **36.9, 91.6,** 96.8 | 234, 179, 174 | 271, 215, 205 |
| the same at `6a4c57e6` | 1,208, 1,312, 1,298 | 0, 0, 0 | 256, 283, 314 | 339, 493, 514 |
| `sites-dark-webrtc` | 1,039, 993, 1,005 | 100, 100, 100 | 134, 147, 147 | 153, 156, 156 |
| `sites-restart-webrtc` | 1,115, 1,107, 1,203 | 100, 100, 100 | 146, 144, 147 | 178, 157, 164 |
| `neighbour-dark-webrtc` | 693, 593, 711 | **79.3,** 100, 100 | 171, 158, 161 | 257, 163, 165 |

Every promise held, and the neighbour's own calls all stayed usable. `neighbour-dark` had kept 100% in three earlier runs, with longest gaps of up to 197 ms, so it has no margin. It has only library callers, for whom nothing was changed.
The runs of `sites-restart` that once kept 24 and 48% did not recur, and were never traced.

## The fault table

Three seeds from 104,000,000. Each cell has clean last miles, and then radios.

| fault | library audio | video | WebRTC audio | video |
|---|---|---|---|---|
| none | 100, 100 | 100, 100 | 100, 100 | 100, 95 |
| edge-crash | 100, 100 | 100, 98 | 100, 97 | 99, 92 |
| gateway-crash | 100, 100 | 100, 100 | 100, 100 | 100, 79 |
| pause | 100, 100 | 100, 99 | 100, 98 | 99, 94 |
| drain | 100, 100 | 100, 100 | 100, 100 | 100, 100 |
| relay-loses-10 | 100, 100 | 100, 100 | 100, 98 | 96, 94 |
| relay-loses-30 | 100, 100 | 96, 93 | 100, 98 | 93, 83 |
| cut | 100, 100 | 100, 96 | 100, 100 | 100, 95 |
| one-way-cut | 100, 100 | 64, 63 | 100, 99 | 56, 48 |
| link-loses-10 | 100, 100 | 98, 100 | 100, 100 | 100, 97 |
| delay-plus-100 | 100, 100 | 100, 100 | 100, 100 | 100, 100 |
| half-tail-drop | 100, 100 | 100, 100 | 100, 100 | 100, 100 |
| half-deep-queue | 100, 99 | 99, 100 | 99, 97 | 100, 98 |
| half-codel | 100, 100 | 100, 100 | 100, 99 | 100, 98 |
| half-policer | 100, 100 | 89, 93 | 100, 100 | 90, 91 |
| site-outage | 97, 84 | 12, 5 | 11, 11 | 0, 0 |
| new-address | 100, 100 | 100, 100 | 100, 99 | 100, 98 |
| stall-120 | 100, 100 | 100, 100 | 100, 99 | 100, 100 |

The mean is **93.3%,** and 97.4 without outages. [At 0.2.0](the-fault-table-at-0-2-0.md) it was 93.1, on other seeds. The aim of 96 is missed.

Two cells are much lower than then: WebRTC video on radios at a gateway's crash (100), and the library's clean video in an outage (25). Neither was traced. One call can be counted at each of eight crashes, so the first may be a few calls.
Promise 1 broke in one run of `one-way-cut`, with a gap of 1,094 ms that `da657ad9` has too, and in two of `site-outage`, with 1,004 ms. Promise 4 broke in two of `site-outage`, and one of `relay-loses-30`.

**Outages alone keep the mean under 96.** They cost 4.3 points. In this world of ten cities the next site is 15 to 110 ms away and back, and a WebRTC party's gaps were these, on one seed:

| dark site | Frankfurt, Hong Kong | New York, Bangalore, Tokyo | São Paulo |
|---|---|---|---|
| gap in audio, ms | 255 to 320 | 380 to 540, and one of 914 | 500 to 610 |

Only the first two could come under 200 ms. There the watcher waits up to 150 ms for a ping round the link, which [spares calls in a cut of one way](../decisions/failover/one-watcher-for-each-site.md#trials).

## The sweeps

| 300 seeds from 104,100,000 | seeds that fail | promise 1 | promise 4 | usable of the calls hit | admitted |
|---|---|---|---|---|---|
| first | 1 | 1 | 0 | 80.0% | 10,796 |
| second | 7 | 0 | 7 | 79.8% | 10,323 |
| WebRTC, at `da657ad9` | 30 | 24 | 12 | 48.2% | 9,898 |
| WebRTC | 31 | 24 | 13 | 48.2% | 9,896 |

The same 30 fail, and one more by chance: of six nudges of its world, three failed before and two after. None delivered a packet late or twice. By the sweep's own guess, congestion causes 17 of the 36 broken promises, and 13 of the 30 are worlds of two sites, with no way round.
That is [the cause that earlier trials did not mend](what-the-sweeps-still-find.md), and nothing more was tried. So the aim of half as many is missed.

## Four scenarios, on their own seeds and five fresh ones

| | meets all that it expects | |
|---|---|---|
| a long link cut one way | 6 of 6 | at `da657ad9` |
| a wrong site | 6 of 6 | the same |
| a drain when full | 5 of 6 | on the other seed all calls fitted, so that none was refused. Five were run at `da657ad9` |
| a dark hub | **2 of 6** | [the library's video](../bugs/failover/bug-a-dark-hubs-library-video-is-seen.md), as at `da657ad9` |
