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
