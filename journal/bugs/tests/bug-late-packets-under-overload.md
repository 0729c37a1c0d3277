# Late packets under overload

Status: mended

**What was seen.** Lab runs with more calls than the machine could carry broke promise 2, with 8 to 102 late packets. All were invalid.

**The cause was the load generator.** It emulates the access leg, so a packet waits in it after the last relay has let go. The library drops what has grown too old there. A modelled WebRTC client can't, and the judge blamed the relays.

| one run each | late packets before | after |
|---|---|---|
| 1,500 library calls, with four pinned relays and one core for the generator | 0 | |
| the same with WebRTC parties | 15,247 | 0 |
| 40 WebRTC calls, and the lab stopped for 0.6 s | 43 | 0 |

**The fix.** The generator records by how much it was late with each such packet, as a last mile does. A packet that would have been in time without that counts as lost, and not as late.
Its lateness on the way *up* is not excused, since relays must notice that themselves. Nor is it for a party that has a last mile of its own.

Relays that were themselves overloaded delivered nothing late in [93 runs](../../experiments/61ee3f41-at-peak-load.md). The first runs' own scenarios were not at hand, so they were not run again.
