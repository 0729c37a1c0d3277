# Short headers

**The problem.** 40 kbit/s of audio took 79.2 on the last mile, and the aim was 70 with no tag shortened. That is 175 bytes a packet.
IP, UDP, the audio and two tags take 160, which leaves 15 for what had taken 38, probes included.

| option | bytes saved | |
|---|---|---|
| two packets in one datagram | 34 | no: 20 ms more delay for everyone |
| no tag on the hop, since the parties have their own | 16 | no: anyone could spend a call's reservation, or forge its acknowledgements |
| no session ID, as in DTLS | 4 | no: a caller could not change address, nor share a socket |
| acknowledge every second packet | 0.5, after the next row | no: a dead edge would be noticed 20 ms later |
| **[a short header](../../../docs/design/trunk.md#the-short-header) for the usual datagram** | 20 | 14 bytes became 6, the acknowledgement 1, the payload's header and kind 2 |
| **14 bits of sequence number, and no count of video where there is none** | 3 | also on every link between sites |
| **probe the standby every 2 s, not 1** | 0.7 | also one datagram in a hundred fewer at an edge |

In the simulator, without set-up or control messages, it now takes 69.9 kbit/s; with the standby still probed each second, 70.1.
With 30 ms of jitter and 1% loss it took 73.9, since loss needs full acknowledgements and retransmissions.

**Keeping promise 2.** A stamp of 13 bits repeats every second, so a datagram that was held that long would look fresh. The whole stamp is therefore in the nonce, and a wrong
expansion fails authentication. The price is that an old copy can't be told from a forgery; both count as `replayed`.

**A wrong start.** Bare acknowledgements and probes were short too at first. They were then shorter than an edge's challenge to a new address, which may not exceed what
it answers, and a test of that limit failed. Only datagrams with a payload are short now.

**A wrong guess.** We expected this to cure most of the loss against plain UDP on slow uplinks. It went from 14.2 points to 12.4: [the cause was elsewhere](a-last-mile-that-stops.md).
