# The target's calls in the benchmark

Code: `testing/bench/src/{talk,srtp.rs,browser.rs,compare.rs}`. It follows [a fair rig over veth](a-fair-rig-over-veth.md).

## The problem

`bench relay` measured calls that Meshline will not have. A tester compared it with a real Chromium 156, and with a fleet of large sites:

| | the benchmark | real |
|---|---|---|
| calls | all audio, or all video | a quarter have video |
| a frame | full packets and a rest, 2.6 ms or more apart | six packets within 0.12 ms, which differ by at most a byte. With whole frames the relay's GSO halves its sends |
| RTCP | none | 9 reports of transport feedback a second with audio, and 16 with video |
| trunks | one, which is full | 59 at an edge, nearly empty. With 5 trunks an edge's packet cost 0.88 of that with 20, and with one 0.79. In transit, one trunk cost 0.30 of 20 |

And it could not see a gain of a tenth: on a shared host one run differed from the next by 40%.

## The choices

**Calls.** `mixed` has audio in every call and video in every fourth. `video` stays without audio, since it is the hardest case and its aims were set so. Frames leave whole.
Stock clients send RTCP, to coturn too, and it is checked like any other packet. A WebRTC party used to drop a repeated packet silently, as SRTP does. Now one fails the run.

**Thin trunks.**

| option | |
|---|---|
| one measured edge, with 20 far ones that are not, as in the trial | cheap, but it counts half of each call, and coturn has no such row |
| the same, counting the far ones | they are nearly idle, so their wake-ups would be most of the figure |
| two sites of eight | that is `bench peak`'s world `eights`, where placement decides how many relays a packet crosses. coturn has no gateways to compare |
| **16 servers at sites of their own, with each call between two** | every server is at its limit, has 15 trunks, and is counted. coturn and TURN get the same calls |

**Two builds.** Both rigs run at once, and every server moves to the next one's core ten times a second, with the kernel's thread that receives for it.
The trial did that with a script, which found the threads in `/proc`. Its ratios repeated within 3%, and coturn's within 10%. It is now `--against`.

**Another build's relay.** The rig wrote a relay's configuration from today's types, so any new key would have stopped an older program. It now writes only the keys that it needs, as text.
All relays of a rig also shared one copy of the directory, and so each other's notes. Each now has a folder.

## The starting figures

`6a4c57e6`'s relay under the new rig, on 32 AMD EPYC cores, four rows at a time. The cores waited for the host for 10% of the first run, 8% of the second and none of the third.
These are calls for each core, in the order of the runs. Each row's ratio is to coturn's of the same run.

| | audio | mixed | video |
|---|---|---|---|
| coturn | 251, 271, 295 | 177, 217, 240 | 149, 154, 166 |
| library | 646, 823, 801 | 458, 405, 522 | 278, 224, 253 |
| WebRTC | 499, 582, 555 | 287, 352, 345 | 241, 204, 250 |
| TURN | 485, 671, 563 | 312, 380, 370 | 299, 216, 332 |
| WebRTC on AF_XDP | 644, 461, 1,232 | 401, 284, 658 | |
| coturn beside that | 256, 259, 302 | 175, 186, 251 | |
| coturn on 16 servers | | 177 (the generator gave out), failed at its first step, 204 | |
| WebRTC on 16 | | 266, 251, 265 | |
| TURN on 16 | | 300, 295, 321 | |

- In the second run both climbs on AF_XDP ended after their first step, at a quarter of a core. A climb needs a quiet host, and this benchmark has no rule that says when it lacked one.
- With 15 trunks in place of one, a core carried 0.77 of the mixed WebRTC calls in the quiet run, 0.87 of TURN's and 0.85 of coturn's.
- These can't be compared with [the earlier figures](../../experiments/three-versions-in-turn.md): a stock audio call now has a fifth more packets. The library on AF_XDP, video on AF_XDP and the sidecar were not run again.

With `--against`, on six cores of a 2.1 GHz Xeon that builds kept full, with 300 mixed calls and servers 33 to 41% busy:

| | three runs |
|---|---|
| WebRTC, a program against itself | 1.010, 1.012, 1.012 |
| WebRTC, `6a4c57e6` against 0.2.0 | 0.941, 0.942, 0.944 |
| `6a4c57e6` against coturn: WebRTC; TURN | 0.99, 1.03, 1.07; 1.11, 1.13, 1.15 |

Single readings of one program ran from 393 to 421 calls a core meanwhile. The first row's 1% is the same each time, so it is probably a bias, and was not traced.
At that load coturn costs nearly what the relay does. The relay's lead comes from batching, and so only near the limit.
