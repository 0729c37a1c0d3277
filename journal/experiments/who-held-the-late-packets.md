# Who held the late packets

[The whole fleet](the-whole-fleet-on-separate-machines.md) delivered thousands of packets late to WebRTC parties, on hosts that stalled. [A tester's checker](../history/what-the-outside-check-broke.md) saw a few more. We tried to show both again on one machine.

**Stalls.** The lab ran the world of `webrtc-failures` at `cc437d93`, with 80 calls, none of its faults, and 18 relays on three cores. Processes were stopped 11 times, for 0.3 to 1.8 s.

| stopped | packets | lost | late | oldest |
|---|---|---|---|---|
| a third of the relays | 503,477 | 4.3% | 0 | 346 ms |
| the generator and the emulated network (the run counts as invalid) | 503,483 | 72% | 0 | 331 ms |

So neither kind of stall showed the late packets. The fleet's traffic also crossed tunnels on the hosts that stalled, which one machine does not have. **The cause is still not traced.**

**A tester's load.** Scripted clients called by ICE, TURN and a sidecar for 150 s, on UDP and TCP, under single faults. Both versions had one run, with the same seed.

| | `cc437d93` | since |
|---|---|---|
| audio, video and RTCP, of about 200,000: late or twice | 0 | 0 |
| a data channel's packets, of about 33,000: late | 79 | 1 |
| the same: twice | 1 | 0 |

[A data channel's longer lifetime](../bugs/webrtc/bug-a-data-channels-packets-came-twice.md) would explain the WebRTC packets of 477 ms, and the backlog of `ages/turn_backlog.py` those of 3.7 s on TCP. Neither is proved.
The one that was left came 875 ms old, by TURN on TCP, just after its server's cut. That fits [data that is first in a stall](../bugs/turn/bug-a-report-first-in-a-stall-came-late.md), which is open.
