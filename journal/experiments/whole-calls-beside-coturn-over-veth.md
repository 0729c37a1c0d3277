# Whole calls beside coturn, over veth

We compared the relays of the released `61ee3f41` (old) and of `a561b3cd` (new) with coturn, on 32 quiet AMD EPYC cores. The two ran in turn, three times each. Both used the new benchmark and its callers, with four rows side by side on eight cores each.

```sh
meshline bench relay library webrtc turn --media audio --io sockets --program OLD
meshline bench relay library webrtc turn --io sockets,xdp --program NEW
```

[Performance](../../docs/test/performance.md#whole-calls-beside-coturn) has the method, the medians and the aims. The old version's video was left out to save time, so these runs show no gain or loss for video.

## What we found

| audio calls a core, new median over old | sockets | AF_XDP, over the old sockets |
|---|---|---|
| library | 1.33 | 2.22 |
| WebRTC | 1.34 | 2.32 |
| TURN | 1.30 | |
| coturn, which did not change | 0.97 | |

- For the library and WebRTC, every new run beat every old one. TURN's ranges overlap, so its gain is not certain.
- **Only 2 of the 10 rows meet their aim by the median,** and 8 of the 30 runs. No audio row does. Only `turn video` met its aim in every run.
- The delay at half the limit missed its aim of 3 ms in every run.
- The generator gave out first in the runs marked `+`, so the relays may carry more there.
- Calls a core are calls over the processor time used, not the most calls carried. Some searches ended with the servers only 55 to 60% busy, and we did not find why. In run 2, `library video` carried fewer calls than coturn: 227 against 243.
- Earlier documents gave the library 2.1 times coturn for audio. On [this rig](../decisions/speed/a-fair-rig-over-veth.md) the released version has 1.6.

## Every run

Each line is the last load that was carried. Delays are in ms.

| row | version | run | calls | a core | busy, % | ns a packet | lost, % | p50 | p99 | times coturn | p99 at half |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `coturn audio` | old | 1 | 650 | 354 | 92 | 28218 | 0.00 | 7.84 | 38.66 |  |  |
| `coturn audio` | old | 2 | 566 | 317 | 89 | 31552 | 0.00 | 1.76 | 11.78 |  |  |
| `coturn audio` | old | 3 | 603 | 337 | 89 | 29662 | 0.00 | 1.73 | 5.54 |  |  |
| `coturn audio` | new | 1 | 474 | 318 | 75 | 31466 | 0.00 | 1.48 | 2.02 |  |  |
| `coturn audio` | new | 2 | 604 | 340 | 89 | 29454 | 0.00 | 1.86 | 32.51 |  |  |
| `coturn audio` | new | 3 | 477 | 327 | 73 | 30581 | 0.00 | 1.48 | 2.01 |  |  |
| `library audio` | old | 1 | 929 | 536 | 87 | 18660 | 0.00 | 4.51 | 8.45 | 1.51 | 5.63 |
| `library audio` | old | 2 | 996+ | 626 | 80 | 15965 | 0.00 | 4.22 | 9.09 | 1.98 | 5.60 |
| `library audio` | old | 3 | 637 | 539 | 59 | 18562 | 0.00 | 3.66 | 6.43 | 1.60 | 5.89 |
| `library audio` | new | 1 | 1278 | 711 | 90 | 14058 | 0.00 | 4.67 | 16.77 | 2.24 | 5.50 |
| `library audio` | new | 2 | 1156 | 724 | 80 | 13805 | 0.00 | 3.62 | 6.94 | 2.13 | 5.60 |
| `library audio` | new | 3 | 1099 | 717 | 77 | 13953 | 0.00 | 3.55 | 7.62 | 2.19 | 5.38 |
| `library audio xdp` | new | 1 | 1660 | 1195 | 69 | 8367 | 0.00 | 2.91 | 16.32 | 3.76 | 4.16 |
| `library audio xdp` | new | 2 | 1663+ | 1248 | 67 | 8011 | 0.00 | 2.77 | 7.33 | 3.68 | 4.25 |
| `library audio xdp` | new | 3 | 1656+ | 1193 | 69 | 8383 | 0.00 | 2.94 | 14.02 | 3.65 | 4.01 |
| `webrtc audio` | old | 1 | 877 | 503 | 87 | 19876 | 0.00 | 4.83 | 10.37 | 1.42 |  |
| `webrtc audio` | old | 2 | 900 | 528 | 85 | 18933 | 0.00 | 4.32 | 9.21 | 1.67 |  |
| `webrtc audio` | old | 3 | 919 | 562 | 82 | 17785 | 0.00 | 3.74 | 7.39 | 1.67 |  |
| `webrtc audio` | new | 1 | 1237 | 709 | 87 | 14106 | 0.00 | 3.95 | 16.38 | 2.23 |  |
| `webrtc audio` | new | 2 | 1411 | 716 | 99 | 13968 | 0.00 | 13.57 | 21.63 | 2.11 |  |
| `webrtc audio` | new | 3 | 1327 | 702 | 94 | 14242 | 0.00 | 10.43 | 27.14 | 2.15 |  |
| `webrtc audio xdp` | new | 1 | 2394 | 1223 | 98 | 8177 | 0.00 | 20.48 | 36.86 | 3.85 |  |
| `webrtc audio xdp` | new | 2 | 1929 | 1095 | 88 | 9131 | 0.00 | 4.74 | 9.15 | 3.23 |  |
| `webrtc audio xdp` | new | 3 | 2318 | 1300 | 89 | 7692 | 0.00 | 4.35 | 17.41 | 3.98 |  |
| `turn audio` | old | 1 | 1034 | 553 | 93 | 18082 | 0.00 | 7.68 | 20.22 | 1.56 |  |
| `turn audio` | old | 2 | 878 | 489 | 90 | 20465 | 0.00 | 5.44 | 9.60 | 1.54 |  |
| `turn audio` | old | 3 | 1045 | 621 | 84 | 16108 | 0.00 | 4.93 | 17.54 | 1.84 |  |
| `turn audio` | new | 1 | 956 | 607 | 79 | 16465 | 0.00 | 4.32 | 7.33 | 1.91 |  |
| `turn audio` | new | 2 | 1264 | 719 | 88 | 13911 | 0.00 | 4.77 | 10.05 | 2.12 |  |
| `turn audio` | new | 3 | 1491 | 871 | 86 | 11483 | 0.00 | 4.51 | 32.64 | 2.66 |  |
| `coturn video` | new | 1 | 290 | 172 | 85 | 24638 | 0.00 | 1.50 | 38.40 |  |  |
| `coturn video` | new | 2 | 243 | 142 | 86 | 29128 | 0.00 | 1.52 | 12.48 |  |  |
| `coturn video` | new | 3 | 284 | 151 | 94 | 28133 | 0.00 | 2.14 | 21.76 |  |  |
| `library video` | new | 1 | 366 | 204 | 90 | 20635 | 0.00 | 5.60 | 17.15 | 1.19 | 6.27 |
| `library video` | new | 2 | 227 | 190 | 60 | 21895 | 0.00 | 3.55 | 6.21 | 1.34 | 6.01 |
| `library video` | new | 3 | 535 | 286 | 94 | 15033 | 0.00 | 5.79 | 18.82 | 1.89 | 5.76 |
| `library video xdp` | new | 1 | 300 | 271 | 55 | 15385 | 0.00 | 3.18 | 5.50 | 1.58 | 4.74 |
| `library video xdp` | new | 2 | 432 | 299 | 72 | 14100 | 0.00 | 3.63 | 6.50 | 2.11 | 4.99 |
| `library video xdp` | new | 3 | 483 | 300 | 80 | 13952 | 0.00 | 4.09 | 7.58 | 1.99 | 4.74 |
| `webrtc video` | new | 1 | 334 | 240 | 70 | 17548 | 0.00 | 3.31 | 6.37 | 1.40 |  |
| `webrtc video` | new | 2 | 436 | 256 | 85 | 16428 | 0.00 | 4.54 | 49.15 | 1.81 |  |
| `webrtc video` | new | 3 | 431 | 245 | 88 | 17222 | 0.00 | 4.13 | 14.59 | 1.62 |  |
| `webrtc video xdp` | new | 1 | 479 | 353 | 68 | 11982 | 0.00 | 3.06 | 5.31 | 2.05 |  |
| `webrtc video xdp` | new | 2 | 576 | 362 | 80 | 11483 | 0.00 | 3.50 | 21.76 | 2.55 |  |
| `webrtc video xdp` | new | 3 | 535 | 437 | 61 | 9603 | 0.00 | 2.37 | 4.48 | 2.90 |  |
| `turn video` | new | 1 | 477 | 278 | 86 | 15168 | 0.00 | 4.48 | 37.38 | 1.62 |  |
| `turn video` | new | 2 | 471 | 278 | 85 | 15438 | 0.00 | 4.42 | 14.78 | 1.96 |  |
| `turn video` | new | 3 | 516 | 291 | 89 | 14345 | 0.00 | 4.38 | 18.30 | 1.93 |  |
