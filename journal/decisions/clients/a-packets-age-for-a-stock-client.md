# A packet's age, for a client that can't tell it

**The problem.** The library drops a late packet where it arrives. A stock WebRTC client can't, so its last edge must predict the arrival.
It kept a fixed margin of 30 ms, and `sim sweep --realistic --webrtc` delivered late packets in 4 of 2,000 seeds. We traced each late packet from sender to receiver.
We had guessed that its age was not checked again when it really left. It was, and the edge's figure was right in three of the four. There were three other causes:

| seed | where the time went | the rule now |
|---|---|---|
| 9000040, 9000380 | it reached the receiver's host in time, and waited through a stall of up to 47 ms | the margin grows with the silences of that party, to at most 50 ms |
| 9000443 | the sender's host held it for 24 ms, and then the receiver's did | a packet that follows a silence counts as having waited |
| 9001921 | parties moved to the far end of a congested link. The replay to them all raised its delay from 57 to 200 ms within one round trip | challenges go every 40 ms, not 100; a queue counts three times, and at 70 ms stops video; a replayed packet also counts the length of the replay |

No challenge can show a queue that the packets behind it will make. That is why the replay counts. Our first mend for 9001921 passed that seed and 3,000 random ones,
and failed again after unrelated changes. So we aimed its two faults at the same link in every run, and counted the seeds with a late packet:

| the rule for a party that is away | seeds |
|---|---|
| the queue counts twice; a replay is measured from the newest packet seen | 8 of 30, and 8 or 9 of 60 |
| and video stops at 70 ms | 6 of the same 30 |
| and a replay is measured from the takeover, since it may come before any fresh packet | 5 of the same 60 |
| **and the queue counts three times** | 4 of 120, half of them fresh |

The longest gap and the loss did not change. **So this cause is rarer, and not gone.** Three is no bound: a link can be offered any multiple of its rate. It is what we measured, a queue of 2.8 times what the challenges showed.

**Why at most 50 ms.** A margin is taken from every packet, so a path within it carries nothing. The edge can't tell a stall of the host from one of the last mile, or from
a pause in speech, and those last 80 to 400 ms. With a limit of 60 ms, and the whole silence as the margin, 9000443 lost its Wi-Fi calls on a path of 345 ms.
With 10 ms less than the silence, 9000380 still delivered three packets late. A fixed 50 ms would be simpler, but would also cost punctual hosts the paths of 350 to 370 ms.

**The sender's part.** Taking 20 ms off a silence assumes that the stall began just as the next packet was due. With video it can begin at once. When routes later changed,
9000380 delivered a packet at 402 ms, and so did 7 of 48 other seeds of its world. For a host that has been seen to stall, the whole silence now counts, and none of those 48 does.

**The price.** On a path within a stall of 400 ms, promises 1 and 2 conflict, and the second wins: 9000040 and 9000443 now have gaps of over a second instead of late packets.
A stall of over 50 ms can still make a packet late.

## What the next 1,500 seeds found

- Two more had late packets, which had waited 570 to 750 ms in their sender's own uplink. The scenario format excuses that, but the wait was no longer recorded once the sender had hung up.
- One overbooked a table. A party's home was full, so the next site admitted it, and that edge then booked the home's relays as well as the link to them. It now books only its own site.
- The model of the client never sent the video of a camera that came on late. With that mended, the share of seeds that failed fell from 30% to 19%.
