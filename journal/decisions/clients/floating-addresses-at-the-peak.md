# Floating addresses at the peak

Code: `core/floating/floor.rs` and `holder.rs`, `turn/handover.rs`. [The design](../../../docs/design/floating-addresses.md) has the rules.

## The problem

On real processes, [every row of `bench peak` with floating addresses missed](floating-addresses.md#at-the-peak-a-miss): 83 to 99.5% of the calls hit stayed usable, and 34 to 60% with video.
The suspects were all about load: admission that did not count what a lane inherits, an heir that opens sockets, and shedding. **All three were wrong.** With 125 calls, and lanes 11% busy, the row with video still kept only 85%.

A stream is unusable if it loses over 1% and 5 packets. The row's calls last 7 to 16 s, so a takeover may lose about 70 ms of video. It lost 70 to 100 on the way to the client.

## Where the first second went

These are single runs of `three-crash-turn-video-floating` on a quiet machine. Times are in ms after the crash, for half of the streams of audio, for 90%, and for the last.

| | before | with the horizon |
|---|---|---|
| from a moved client: its last lost packet was sent | 41, 49, 51 | 41, 49, 52 |
| it was heard again | 99, 108, 169 | 93, 99, 162 |
| to a moved client: its last lost packet was sent | 70, 79, 101 | 45, 53, 58 |
| it was heard again | 120, 128, 145 | 112, 113, 114 |
| packets that were lost before the crash, in all streams | 3,534 | 35 |
| the heirs' lanes were busy, % in the next second | 72 to 80 | 66 to 78 |
| calls hit that stayed usable, % | 57 | 98 |

The first run's host was noisy, which may have made its leases run out more often.

The limit for this design is 40 ms to notice, 40 for the lease and 10 for the last mile, so 90. The heir mostly waits. Its first turn takes 24 to 31 ms for 620 to 730 allocations, and that hides in the wait for the lease.
In a profile, about two fifths of that turn restore allocations, and the rest resumes calls, writes records and opens ports. The last streams are probably those of calls under a second old: their records have no clock yet, so their first packets wait for a challenge.

## A horizon

The heir dropped every packet that the old holder could have sent, which was all until 40 ms after the claim. It also dropped whatever came while it had no lease, and so did a holder whose lease had only run out for a moment.

| option | loses after a crash, ms | result |
|---|---|---|
| As before | 70 to 90 | |
| The holder sends only as far as its heir has acknowledged | 15 | Not built. When the heir dies instead, all the holder's packets wait 60 ms, just as it takes that heir's clients over |
| The same, but with no heir's word it sends only up to its last probe | 30 to 50 | Not built. A third relay may have held the address in between, which needs two more rules. And a client's own packets are lost for as long anyway |
| The holder's kernel tells the heir of a crash, by closing a connection | near 0 | Not built. It does nothing for a pause, a cut or a power loss |
| **A probe vouches only for the packets of the next 15 ms, and later ones wait** | 45 to 65 | Chosen. It is one rule for every holder, and needs no message |

The lease still lasts 40 ms, so two probes in a row may still be lost. They now cost a short wait, and no packet.
A holder that learns of its heir's term ends its own at the horizon, so that later packets are handed on. A drain's gap is therefore 25 ms longer.

## The next heir

A new holder filled its own heir only once it had the lease. If it failed in those 50 ms, nobody had the records. Its calls also named no standby until their next review, up to a second later.
It now appoints an heir as its term begins. That copy counts as whole only for as long as the holder's own does, since the former holder might still go on alone.
What is left is the time to copy the records, in which the holder and its heir must fail within about 50 ms of each other.

With this and the horizon, four drains within 0.4 s spoil no call. They were not tried one by one on that test.

| found on the way | mended by |
|---|---|
| A relay that was appointed just after the address had left it took the address for its own, since its probes had come back until then | An heir forgets its probes when it is appointed |
| Records overtook the appointment, were dropped, and came again 20 ms later | They wait for the heir's first answer |
| At a site's start two relays began a term within a millisecond, and the address went back under calls 12 s later | A relay looks for a rival just before it begins, and not only at each probe |

## Smaller steps

| step | why | gain by itself |
|---|---|---|
| TURN's tables count from the end of the range of ports, and not from 65,535 | An heir built 8 MB of them for each address | Page faults in its first turn fell from about 5,500 to 3,400, on a shared machine |
| The heir sends a loop just when the holder has been silent for 40 ms | At its next tick it was up to 10 ms later, which lost a third frame | 5 ms on average, by calculation. A stall of 30 to 40 ms now moves an address more often |
| A holder that sheds calls gives addresses back at once | In one run the host stalled while a relay was away, one relay took all three relays' clients, and every call was silent for 2 s | Only a story shows it. That run's logs were not kept, so the overload is inferred |
| An heir takes the former holder's nonce for an Allocate | A tester found that pion gives up on a 438: 7 of 40 calls that began within 200 ms of a move | A story shows it. Other requests still get a new nonce, which times the client |

## Calls admitted

In a site of two, TURN admitted 395 calls where ICE did 693. A steady call costs about the same by either. But the row offers a quarter of its calls each second, and a TURN call costs 3 ms to set up, half of it in requests.
Admission took that for load and doubled it. Each refused client then sent checks for 8 s, which was taken for load too.

Allocate requests now wait for the end of a turn's reading, get 1 ms of each turn, and count as sleep, as hellos do. So does the reading of datagrams that are of no call. Posts are encoded as bytes, and not one number at a time.
Together those gave 626 calls against 749, in one run. They were not measured one by one.

**A site of eight can't reach 80% with two addresses for each relay.** Its lanes refuse at 59% busy, and ICE's at 74, which alone leaves 78%. Seven calls in eight also cross a trunk, since the lab gives each TURN user its own servers.
With both users of a call on one server, as the minter does for a call, one noisy run admitted 2,045, against 1,704 and ICE's 3,259. Five addresses would lift the first limit, and were not tried.

## The first packets of a call

What still broke promise 4 had nothing to do with the crash. When a server answers late, ICE begins on a worse pair, and leaves it after a frame or two. The simulator shows that if a relay pauses for 25 ms now and then.

| harm | cause | mended by |
|---|---|---|
| A gap of 120 to 207 ms | On a full relay the new pair waits for the old one's place, which it asked for again only after 120 ms | Within one ICE session it asks after 45 ms |
| A first frame is lost, which is often a key frame | It was held until the next packet of its stream could date it, and that went by the other pair | After 50 ms it gets the earliest date that is possible, if that leaves it time |
| Part of a key frame is lost | Only 24 kB could wait for admission | A call that begins with video may keep two key frames more |

## Afterwards: still a miss

These are runs of `0af355d7` on 24 cores, two rows at a time. The machine waited 300 s for its host, most of it probably during the first two rows.

| row, with `-floating` | calls admitted | by ICE, with none | usable of those hit, % | before | promises |
|---|---|---|---|---|---|
| `two-crash-turn` | 532, 454, 494 | 623, 719, 672, at the same time | 98.7, 100, 99.4 | 96.4, 98, 83.2 | **the first broke once** |
| `three-pause-turn` | 838, 987 | 1,283 | 100, 100. The third run was cut short | 86.9, 99.2, 99.5 | held |
| `three-crash-turn-video` | 559, 561 | 946 | invalid, **44.2,** 98.6 | 60, 37.8, 34.2 | **the first broke once** |
| `eight-crash-turn` | 2,042, 2,029, 2,360 | 3,259, on another machine | 100, 97.4, 100 | 43.5 | held |

The rows admit 59 to 85% of ICE's calls, where the aim is 80. With video, ICE itself kept 98.5%. The calls that are left mostly lose a key frame.

**The two runs that broke promise 1 are not traced.** In one, half of the calls hit were silent from the crash for 3.5 to 6 s, which fits one of the two addresses. No other call suffered, and two terms began, as they should.
So either one heir had no whole copy and began with none, or it resumed no call. In the other run about three calls were silent, for 1.2 to 6 s. The logs were not kept.
None of the six runs before the last three of the smaller steps had that, so we first suspected those. But eight more runs of the video row on a quiet machine all held, with 97.5 to 99.7% usable and no gap over 166 ms. Four of them were not at the peak.

The simulator shows the same gaps, of 3.6 and 6 s, once relays stall. With 60 such calls, and each relay stopped about once a second:

| seeds of 100 with a gap over 1.5 s | before these changes | after |
|---|---|---|
| stalls of up to 150 ms | 50 | 3 |
| up to 300 ms | 57 | 3 |

So the changes mended most of it, and what is left takes a stall beside the crash. [The next entry](floating-addresses-among-stalls.md) traces and mends it.

With no fault, two lanes served 400 calls for 7 minutes on a shared machine, each held to about 70% of the time that it was left. **Both addresses of one relay moved once,** which cost gaps of up to 210 ms. The hour on a quiet machine was not run.

## The histories

After the title, 5,000 histories broke no promise. After the horizon and the next heir, 10,000 new ones with 70,237 inherited terms broke none, and nor did 10,000 more, with 71,651, after the smaller steps. No history has a holder that sheds.

## Not built: forwarding by a living host

Where an address moves slowly, the host of a dead or paused relay could forward it to the heir. This design seems safe, and was not tried:

- An XDP program outlives the relay. Once a deadline in its map has passed, it wraps the address's packets in IP and sends them to the heir, whose program unwraps them. The relay puts the deadline off at each probe.
- XDP comes before the raw socket, so a probe comes back to only one relay. The host then acts as part of the router, and to stop the forwarding is a claim.

A cloud forwards nothing by MAC address, so the wrapping is needed. It must also share the device with AF_XDP, and be tried in a cloud.
