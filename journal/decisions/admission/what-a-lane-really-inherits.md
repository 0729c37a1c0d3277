# What a lane really inherits

Code: `forward/load/processor.rs`, which this left as it was. It follows [admitting against the burst](admitting-against-the-burst.md).

## The problem

A lane of a large site refuses calls at 74%, though it inherits only a 59th of a dead sibling. A tester kept 5% in reserve and not a fifth: the simulated site admitted 4,167 WebRTC calls against 3,477, and all stayed usable when one relay died.
And a site of two refuses at 44%, though its survivor had settled at only 70 to 86%. Both looked like a fifth more calls for nothing.

## A large site

The fifth is for a sixth of a site that fails at once. It could go if shedding covered that. `sim-full-site-loses-ten` has 60 relays lose their ten busiest. It was run with more calls offered, and with `most_busy = 1.04`, which is the same as a reserve of 5%. One run each, with a beat of 4 ms:

| callers | reserve | admitted | usable, of all calls | longest gap, ms |
|---|---|---|---|---|
| library | a fifth | 4,275 | 96.6% | 427 |
| library | 5% | 5,068 | **84.6%** | 558 |
| WebRTC | a fifth | 3,586 | **83.5%** | 3,624 |
| WebRTC, with no beat in the model | a fifth | 3,487 | **84.0%** | 6,006 |

With 5%, nearly all the calls that were hit are lost, so the site carries only 4% more usable ones through the fault. WebRTC parties can't bundle, and even the fifth does not save theirs. Those runs are from before [the site learnt to catch up](catching-up-after-a-takeover.md).

To count only whole relays, so that a site of eight keeps a seventh, was not built. It would gain up to 10% for sites of 7 to 11, but the fifth also covers the 15% of reserved packets that muted callers are not charged for.

## A small site

The factor of 1.2 on inherited work was tried at 0.85, with [a beat of 4 ms](../speed/a-longer-beat-under-load.md), on 32 EPYC cores with four rows at once. The host took cores in the first two runs of each.

| row | factor | calls admitted | usable of those hit, % | the survivor's thread afterwards, % busy |
|---|---|---|---|---|
| `two-crash` | 1.2 | 865, 928, 1,107 | 100, 100, 100 | 73, 86, 76 |
| | 0.85 | 994, 1,038, 1,279 | 99.7, 100, **83** | 85, 90, 81 |
| `two-crash-webrtc` | 1.2 | 697, 889, 843 | 100, 100, 100 | 69, 86, 75 |
| | 0.85 | 869, 875, 960 | 100, 100, 100 | 94, 94, 85 |
| `two-crash-webrtc-video` | 1.2 | 503, 547, 655 | 99.2, 98.5, 98.7 | 76, 84, 76 |
| | 0.85 | 591, 649, 859 | **96.5,** 98.7, **97.4** | **99,** 92, 89 |
| `three-crash-webrtc-video` | 1.2 | 985, 1,073, 1,292 | 95.3, 98.2, 97.7 | 81, 82, 78 |
| | 0.85 | 1,287, 1,143, 1,384 | **88.4,** 98.9, 97.8 | 93, 90, 82 |

It admits about 15% more, but the survivor is then above 90% as often as not, and one run broke promise 4.

## The choice

**Both stay.** The reserve is what a lane inherits, on a host whose speed varies by a quarter. A new setting for it was not added: `policy.most_busy` already trades it for calls, up to 1.
