# A restart of ICE under an open offer could leave a call unable to negotiate

Status: mended

**Found by** the random call of seed 1 in `clients/js/test/changes.mjs`, which failed once in CI. 6a4c57e6 has all three causes.

**How it showed.** Firefox reported "attempted to remap RTP extension id 11", and then "invalid extension id 15" for each later offer. The new track never came, and a hold had no effect.

**How it was traced.** Ten whole calls of that seed, six of them with the restart forced, all passed. So `clients/js/test/offers.mjs` drives the negotiation alone, in two real browsers, with random changes, delays and restarts. It makes about 25 runs a minute, and soon gave the same words. It showed three causes.

| cause | fix |
|---|---|
| A restart answers the other party's last offer once more. That offer still lists the header extensions that were declined. A Firefox that has since added simulcast now takes two of them, unknown to the other party, under numbers that its withdrawn offer gave other meanings. Chromium refuses the restart itself for such a clash | a restart offers only the extensions that were agreed (`asAgreed` in `clients/js/src/extensions.js`) |
| Firefox gives an extension a number that it has never used whenever the other party takes the old one. It then refuses its own offer if that is over 14 | its offer leaves such an extension out |
| After a withdrawn offer, Firefox can put a track in an earlier section than before. Chromium sets sections in order, and refuses an SSRC that a later one still has: "Failed to set up audio demuxing". It failed 7 times of 7 with simulcast and then a camera in one offer | Chromium first answers a copy without those SSRCs, [as Firefox does](bug-a-withdrawn-offer-hid-a-camera.md) |

| runs that failed, in 150 s on a busy machine | before | after |
|---|---|---|
| Chromium is party A, Firefox B | 15 of 68 | 0 of 60 |
| Firefox is A, Chromium B | 0 of 60 | 0 of 59 |
| the steps of seed 1, with random restarts | 4 of 102 | 0 of 71 |
| two of Chromium; two of Firefox | not run | 0 of 67; 0 of 39 |

**Cost.** An extension that is left out is not used in that call. In the runs it was the dependency descriptor, which only an SFU reads.

**Tests.** Two in `clients/js/test/negotiation.test.mjs`, and "Chromium takes two videos that change places…" in `changes.mjs`.
