# Floating addresses

Code: `core/floating`, `turn/handover.rs`, `ice/floating.rs`, `forward/load/inheritance.rs`. [The design](../../../docs/design/floating-addresses.md) has the rules.

## The problem

Promise 1 was untrue for most clients. A TURN call died with its server. By ICE only libwebrtc followed a standby's bid, so bare Firefox, pion, aiortc, libdatachannel, werift and GStreamer died too.
None of them can be changed, and each knows one address for its server. So the address must outlive the relay.

## Options

| option | result |
|---|---|
| Move coturn's address to a second coturn | Tried by a tester. All five TURN clients were silent for 8 s, since the second server had no allocations |
| One address behind ECMP or a load balancer | Not built. Balancers take 3 to 10 s to notice a death. Withdrawing one of 60 next hops on Linux moved 772 of 3,000 flows, of which only 54 had used it. And nobody knows the heir beforehand, so no state can wait there |
| A spare allocation, kept by the page's script | Built earlier (`failOverTurn`). It is three times slower, and only for pages |
| Mobility (RFC 8016) | It moves the client, and not the server |
| **An address that a sibling takes over, with each party's state copied beforehand** | Chosen |

## The trial

A tester patched the relay in 774 lines, for one address in a site of two, with records that were neither acknowledged nor encrypted. Two sites stood behind Linux routers, 35 ms apart and 10 ms from the clients.
Each row met 16 faults: a kill, a power loss, a pause of 1 s and a pulled cable, four times each. These are the gaps in audio, median and worst, in ms. With no fault the worst was 24.

| client | before | from the client | to it |
|---|---|---|---|
| Chromium, TURN | dead | 63 / 81 | 117 / 122 |
| Firefox, TURN | dead | 69 / 81 | 117 / 141 |
| pion, TURN | dead | 63 / 82 | 119 / 124 |
| aiortc, TURN | dead | 64 / 104 | 119 / 122 |
| `turnutils_uclient` | dead | | 119 / 124 |
| Firefox, ICE | dead | 60 / 83 | 140 / 163 |
| pion, ICE | dead | 61 / 87 | 120 / 141 |
| aiortc, ICE | dead | 62 / 82 | 141 / 162 |
| Chromium, ICE | 76 to 81, and 130 to 159 | 61 / 81 | 140 / 162 |

No packet came twice. An upgrade cost 41 ms at the median, and 81 at worst. With a slow hook the gap was its delay and at most 0.25 s more: all eight clients outlived a move of 10 s, Chromium failed at 20 s, and the others at 35 s.
2,001 allocations were restored in 13 to 23 ms, at light load. A record had 300 bytes for TURN and 450 for ICE, and changed 0.3 times a second for TURN.

| trap in the trial | what is done now |
|---|---|
| A cut healed one way first, the heir stayed empty, and the next crash ended every TURN call | Records are an acknowledged stream, and an heir knows whether it is whole |
| With no floor, 8 packets came twice in 12 faults | `Floor`, for TURN and ICE alike |
| A relay that got its address back forwarded a packet that had lain in its socket for 5 s | A TURN server lasts for one term |
| Opening 2,000 relayed sockets first took 100 ms, and made the gap 225 | Calls resume first. Ports open 16 at a time, those with no call first |
| One of those ports was in use at the heir | It is counted as `ports_lost`, and the call goes on. The host hands out no ephemeral port |
| The kernel's ARP queue let packets out late when a cable came back, in 5 of 18 cuts | It is the host's to prevent |
| A stall of 35 ms moves an address | It still does. A needless move costs a gap, and no wrong answer |

## Two routers

The trial had one router, and let a relay send as soon as one probe came back. With two that disagree, that gives two holders.

| rule | result |
|---|---|
| Every router, always | Safe. But the loss of either router stops the address, so a second router would halve its availability |
| A majority | The same, with two |
| Every router, or one and a promise from the heir | Designed first. The promise then proved needless |
| **Every router to get the lease, and any one to keep it** | Chosen. The two sets always overlap. Routers that disagree leave the holder serving, with no gap |

The price is that a dead holder's address waits while a router is down too. Its heir can't tell that from a holder which serves through the router that it can't see.

The heir waits a whole lease before it sends, and [keeps the packets meanwhile](floating-addresses-at-the-peak.md#a-horizon). It forwards what clients send at once, because each of those reaches only one relay.

## A router that is silent

At first a relay could leave a silent router out if all the address's other relays said that they had no lease. In seed 5944 a relay restarted with a directory that lacked the holder, and each of the two then reached only one router.
Nobody asks a relay that it has never heard of, so both had the lease. The fault is wider than a removal: a holder with an old directory does not ask a new sibling either. **Any rule that asks "all the others" needs the relays to agree on who those are.**

| option | result |
|---|---|
| Wait for every router, but only at a start | It mends the seed, and not a stranger that takes the address later |
| Always wait for every router | Safe, and the simplest. But while a router is down no relay could be upgraded, and a stall of 40 ms would stop an address |
| Put a hash of the list of relays in each report | A holder that is on nobody's list still keeps its lease |
| Rely on the directory's lease: leave a router out only after 30 s with the same list, and let a relay with an old directory keep its lease only by every router | Not built. It seems safe, and a site could start with a router down. But a router's failure would stop each address for up to 30 s after any start or change, and for good while the voters are away |
| **A title, which the last holder has and can pass on** | Chosen. It uses no directory |

A stranger needs every router for 40 ms. So a relay can show that there has been none: its own probes have come back with no such gap, or have come back again with no claim, since a router that had turned away would not have turned back.
A holder passes the title if its heir's probes began before its own lease ended. The poll of the siblings is deleted.

An heir now claims nothing while a router is silent, unless it is asked to. It could not have got the lease, and its claim would cost a paused holder the title. So with a router down a holder now outlives a pause even if its heir is dead.
The price: with a router down, an address whose holder has died, or a site that starts, waits for that router or for the operator to take it out of `routers`. Before, it began empty once all its relays answered. The minter gives out the hosts' own addresses meanwhile.

## Whether the heir is whole

"Answer only when the heir has it" and "serve alone when there is no heir" conflict: a holder that has given its heir up knows things that the heir does not, and the heir must find that out.
A lease on the copy settles it for a quick move. But a cloud takes seconds to move an address, and any such lease would have run out.

So the holder gives 250 ms of notice, through the routers. An heir that has reached itself through every router all that time would have heard it. That fails only if a filter stops one relay's datagrams to the other while both reach the router, **and** the move is slow.
No rule can cover that case, since the heir sees just what it would if the holder were dead. It then distrusts the floors, so no packet comes twice, and denials are checked against the directory in any case. What it may lack is the allocations of those last seconds.

## What the histories found

`core/floating/tests/histories` was written straight after the state machine. A history has 12 s of overlapping faults, of 5 ms to 5 s each, on two to four relays and one to three routers. The first 100 seeds that ran broke a promise in 6.

| found | cause | mended by |
|---|---|---|
| Denied clients came back | An heir began its term on the word of the routers that it could see, while the holder went on by another. It got the lease later, with old records | A term begins only when the address is undisputed, and must get its lease while its copy is still whole |
| A gap of 740 ms when only the holder's input was cut | Each report of "no lease left" put the heir's deadline off | Such a report moves nothing |
| A new heir took over 100 ms to fill | Go-back-N, over a network that reorders | The heir keeps early segments |
| A packet twice, in 3 of 2,000 | With a router silent, the new lease was dated from when the other routers had turned. The old one had lasted beyond that | It begins when the old holder says that its own has ended |
| A packet twice, under a filter | A holder claimed its address back from a relay with other records, and kept its first date | A claim begins the division anew |
| Two addresses in 2,000 never settled | A term that never got its lease ignored its former holder for ever | Only while its copy is whole |

Three histories in 400 had seemed to hang. Holders were appointing and dismissing an heir at each round trip, so there are now 100 ms between appointments, and the world counts its datagrams.
Half of the checker's time then went to serde, which wrote records a byte at a time.

The first row's cause was reasoned out, and not traced.

The first long run had 10,002 histories and 73,660 inherited terms. It found **two holders** in two of them, seeds 3018 and 5031. Two relays that a filter kept apart fought through three routers, with hooks of 1 to 60 ms.
One router went to the rival and came back by this relay's own outstanding claim, all within a lease, so its probes seemed unbroken. A router that already had the address now counts only once the claim is over.
A story of just that fight fails at its 146th seed without the rule, and passes 2,000 with it.

The second long run had 10,000 histories and 70,094 inherited terms, and a new fault: a relay leaves its siblings' directory and comes back, without knowing. **It broke a promise in 26.**
In 25 a holder served with old records. In the two that were traced it had been cut off, its heir had served, and the heir had then dropped the address with its directory. That made it forget its term, and say that it had never served.
A relay now remembers that term, which mends all 25. The same 10,000 were then run again, with 70,090 inherited terms, and only one broke a promise.

That was seed 5944, with two holders and a repeat. [The title](#a-router-that-is-silent) mends it.

A third of the histories have a filter. In those, a term that follows a slow move is excused from the checks for lost and denied clients, [as above](#whether-the-heir-is-whole). It is never excused from those for two holders and for repeats.

## What real processes found

| found | mended by |
|---|---|
| A relay that had been removed from the directory could not hand its addresses over, since its key had gone | Its key is kept for 30 s |
| Each move began a TURN call's idle timers again, so a dead call's record was too long | The record says how long it has been idle. By ICE it is still open |
| A call's record said "changed edge" where its edge had been killed | A term knows whether the old holder asked for it |
| A TURN call stayed silent after two moves within 0.2 s | By its records each end reached its new edge. The likely cause is that the old edge answered for the other end, and a TURN leg never looked again. It now tells all the heirs if the ticket names none, and searches after 3 s with no packets. The simulator does not show the fault |
| A kill, or a pause of 2 s, 50 ms after a move ended every TURN call there. At 200 ms all survived | A new holder [fills its heir at once](floating-addresses-at-the-peak.md#the-next-heir) |

## TURN and ICE

Each floating address has its own `turn::Server` for each worker, because a server's tables go by port, and two addresses may use the same one. Posts to a floating address go to all three of its relays.

A client that moves with its address has been sending all along, so the heir can't know how long its first packets have waited. The trial took them for fresh. To hold them until a challenge is answered is right, but made a drain's gap 160 ms, since no challenge may leave before the lease.
So the record has the clock of the client's audio, and a packet that is in step with it is taken as an answer. That gave 67 ms. At first only a settled clock was recorded, and calls under some seconds old still had the 160.

By ICE the lease takes the place of custody, and siblings hold no election. Custody stays for fleets with no floating addresses, and for pages. These steps were measured in the simulator, on 24 calls from London to New York, with one drain and the move back:

| ICE | packets lost | longest gap, ms |
|---|---|---|
| at first | 154 | 133 |
| the old holder ignores its heir's lead, and sends until its lease ends | 73 | 67 |
| it hands on what still comes, and the heir takes what names the old holder | 33 | 67 |
| TURN, for comparison | 1 | 67 |

Two more came from the simulator. An address went back a few milliseconds after its usual holder had become the heir, while packets still named the former heir as their standby: that cost 168 ms, so it now waits 2 s.
And at a site's start, whichever relay was ready first took every address, and a sibling that contested one backed off for 4 s. Only the usual holder now starts at once.

## Admission

An address moves whole. With two for each relay and different heirs, a death adds half a relay's stock clients to each of two siblings, however large the site. A lane therefore refuses at 59% busy, against 44% with one address and 74% with five.
The library's callers still spread over the whole site, so each lane weighs the two by its own callers. Reserved bandwidth is counted in the same way.

## At the peak: a miss

`bench peak` kills or pauses a relay while the site is as full as admission allows. These are three runs each on a quiet machine, with clients of TURN. **No row met the bar.**

| row | calls that it hit and that stayed usable, % | calls admitted | by ICE, with no floating addresses | also |
|---|---|---|---|---|
| `two-crash-turn-floating` | 96.4, 98.0, 83.2 | 464 to 523 | 658 | gaps of up to 207 ms |
| `three-pause-turn-floating` | 86.9, 99.2, 99.5 | 928 to 1,114 | 1,311 | promise 4 was broken in two runs |
| `three-crash-turn-video-floating` | 60.0, 37.8, 34.2 | 674 to 683 | 981 | promise 4 was broken in all. Gaps were 160 ms at most |

The short gaps in the last row suggest that the heirs shed video, and so that too much was admitted. The run with eight relays was invalid.
With `--sim 0.3` the same rows kept 100, 100 and 98.6% of the calls that were hit, which is a narrow miss for the last, and broke no promise. So look first at what a takeover costs real processors.
In the simulator's sweep with floating addresses only 15 seeds finished. None had a repeat. Seed 182, which has one relay in each site, overfilled a link with them and not without, and is not traced either.

Four drains within 0.4 s, two in each site, cost one TURN call of twelve just over 1% of its video. [The next entry](floating-addresses-at-the-peak.md) traces and mends these.

## Left out

- A port that is kept for RTCP, and the quarantine of freed ports, do not move. A letter still names the allocation that it is for.
- ICE's checks are answered without waiting for the heir. The record is written at admission, a round trip before the handshake can end.
- TCP and TLS stay at the host's own address.
