# A packet's age, for a client that can't tell it

**The problem.** The library drops a late packet where it arrives. A stock WebRTC client can't, so its last edge must predict the arrival.
It kept a fixed margin of 30 ms, and `sim sweep --realistic --webrtc` delivered late packets in 4 of 2,000 seeds. We traced each late packet from sender to receiver.
We had guessed that its age was not checked again when it really left. It was, and the edge's figure was right in three of the four. There were three other causes:

| seed | where the time went | the rule now |
|---|---|---|
| 9000040, 9000380 | it reached the receiver's host in time, and waited through a stall of up to 47 ms | the margin grows with the silences of that party, to at most 50 ms |
| 9000443 | the sender's host held it for 24 ms, and then the receiver's did | a packet that follows a silence counts as having waited |
| 9001921 | parties moved to the far end of a congested link. The replay to them all raised its delay from 57 to 200 ms within one round trip | challenges go every 40 ms, not 100; a queue counts twice; a replayed packet also counts the length of the replay |

Counting the queue twice was not enough for 9001921: no challenge can show a queue that the packets behind it will make. That is why the replay counts.

**Why at most 50 ms.** A margin is taken from every packet, so a path within it carries nothing. The edge can't tell a stall of the host from one of the last mile, or from
a pause in speech, and those last 80 to 400 ms. With a limit of 60 ms, and the whole silence as the margin, 9000443 lost its Wi-Fi calls on a path of 345 ms.
With 10 ms less than the silence, 9000380 still delivered three packets late. A fixed 50 ms would be simpler, but would also cost punctual hosts the paths of 350 to 370 ms.

**The price.** On a path within a stall of 400 ms, promises 1 and 2 conflict, and the second wins: 9000040 and 9000443 now have gaps of over a second instead of late packets.
A stall of over 50 ms can still make a packet late.
