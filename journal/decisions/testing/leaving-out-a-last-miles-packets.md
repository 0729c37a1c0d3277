# Leaving out the packets that a last mile lost or held

**The problem.** The judge blamed relays for a party's own last mile. Of 49 seeds of the WebRTC sweep that broke promise 1 or 4, 29 passed once their last miles neither narrowed nor lost packets.
It also excused too much. It allowed each stream twice the mean loss of both last miles, in both directions, and added their longest jitter, stall and burst to every limit on delay.
Behind Wi-Fi a relay could lose 4% of a call, or stop it for 400 ms, unseen. And a narrow uplink excused all that happened to its downlink.

**The options.**

| | |
|---|---|
| wider allowances | one burst takes 8 packets of a call's 34. An allowance that covers that hides any relay |
| leave out the time in which a last mile is narrow | it hides a relay that silences the other direction meanwhile, which one did |
| count a packet that a last mile lost as delivered | a relay's gap of 2 s would be cut into harmless pieces by each packet that Wi-Fi lost in it |
| **leave out those very packets** | chosen. The emulator knows them |

**The rules** (`check/src/judge/toll.rs`). They decide only promises 1 and 4. The usable share, gaps and loss are still what the parties heard.
A stream crosses its sender's uplink and its receiver's downlink, and nothing else excuses it.

| | WebRTC | the library |
|---|---|---|
| a held packet | is judged by its delay less that hold | the same, by the datagrams that left as it was sent and came as it arrived |
| a lost packet | is left out | each lost datagram leaves out one packet of its size that was on its way: the one that fared worst |
| held, and never delivered | is left out only if the hold and the best path come to over 400 ms | counts |
| a frame with a packet left out | takes its own interval out of the gap in which it lies, and does not end the gap | the same |
| a last mile that is too narrow | excuses nothing more | its time is left out as before, but only in that direction. The library drops packets before the last mile can |
| promise 1 | is judged by these rules | is judged as the parties heard it, as before |

The library's datagrams are encrypted, so its match is by time and size, and is exact only in number. That is why it does not count for promise 1.
The allowances for the loss and jitter of links between sites stay.

**What it changed.** The same runs, of 200 seeds of the WebRTC sweep from 93,000,000:

| | seeds that failed | promise 1 | promise 4 |
|---|---|---|---|
| with allowances | 26 | 17 | 16 |
| by packets | 13 | 10 | 9 |

Two pinned worlds no longer break promise 1. [Three now break promise 4](../../bugs/webrtc/bug-relays-add-to-a-last-miles-loss.md), which we had not expected: the exact rule is stricter in places.

**What it can still hide.** A relay that overfills a party's downlink, with a burst or a replay, loses packets there, and they count as the last mile's.
For the library, a lost datagram that was repaired can excuse one packet that a relay dropped. That is at most the last mile's own loss, and so less than the old allowance.
