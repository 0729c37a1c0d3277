# Large sites under faults, checked from outside

A tester who wrote none of the code checked [the ring of watchers](../decisions/failover/two-watchers-for-each-relay.md) and [meshes](../decisions/speed/two-relays-for-a-packet.md) on real processes.
Each fault lasted 2 s, and struck a party's edge, alone or with its neighbours on the ring. It was a kill, a pause or a cut.
**No packet came twice or late, no acknowledged message was lost, and no single failure caused a gap of 200 ms.** One failure of three relays [silenced a call for 2.3 s](#again-after-later-changes).

The first four rows used the parties and the judge of [`tests/outside`](../../tests/outside/README.md), whose WebRTC client imitates Chromium. The last used `webrtc/trials.mjs` with larger sites.
Each row is one run on four cores of a busy machine, with 2 to 13 calls, so no relay was full. The first three are debug builds of `b28e3c43`, and the others release builds of `0f8d7350`.

| world | faults | packets | messages | longest gap, ms: one relay struck | two or three |
|---|---|---|---|---|---|
| sites of 6, with four gateways | 11 | 151,122 | 3,924 | WebRTC 153, library 131 | 444, 208 |
| sites of 8, as a mesh | 11 | 151,322 | 3,949 | 159, 161 | 563, 205 |
| sites of 7, as a mesh, with `6a4c57e6` among them. Each killed relay came back as the other version | 15 | 209,124 | none | 126, 115 | 542, 284 |
| new relays send video over a link of 160 ms to relays of `6a4c57e6`, by ICE, TURN and the library. The link is cut, slowed or made lossy | 4 | 46,721 | 398 | 121 in all | |
| sites of 7, as a mesh, with Chromium's audio | 12 | no repeat | none | 151 | 322 |

**Two relays that fail together are heard.** WebRTC gaps of 300 to 560 ms were common then, though the ring notices both within about 70 ms by design. They were not traced.
They are not new: `6a4c57e6` alone had 460 and 602 ms in sites of 6. That run ended after five faults, by a mistake in the tester's script.

## Again, after later changes

The fleets were new, so the calls had other candidates. Again nothing came twice or late, and no acknowledged message was lost.

| world | build | longest gap, ms: one relay struck | two or three |
|---|---|---|---|
| sites of 8 | `2d62476d`, release | WebRTC 154, library 136 | 641, 181 |
| mixed sites of 7 | the same | 104, 110 | 571, 309 |
| sites of 8 | `531856f2`, debug | 153, 157 | **2,300**, 154 |

**That run failed its judge,** which held every fault to 1 s, though the first promise covers only single failures. One WebRTC party of 16 had the candidates `london/1`, `7`, `6` and `5`, and three at other sites.
`london/0` to `2` were cut off for 2 s, and the party moved to `london/6`. Six seconds after they were back, `london/5` to `7` were killed.
`london/1` knew of all three deaths within 0.2 s, and took two other callers 0.4 s after them. This one reached it only after 2.2 s, when the dead relays had restarted. No other site took it.
It was seen once, in nine failures of three relays. It was not traced or run again, so it may be older than that build. It has no test.

Not checked: sites of more than 8, several lanes, a relay that only its watchers lose, a change of leader, and the rates of probes.
