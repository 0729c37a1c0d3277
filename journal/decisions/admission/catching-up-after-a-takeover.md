# Catching up after a takeover

Code: `ice/election/succession.rs`. [The design](../../history/takeovers-in-full.md#webrtc-parties) says what it does. It follows [bidding for all parties at once](bidding-for-all-parties-at-once.md).

## The problem

When [an edge of 40,000 WebRTC parties died](../testing/a-relay-of-40000-calls-on-one-machine.md), 92 to 97% of its calls stayed usable in a site of two. In a site of four 2 to 6% did, with gaps of 5 to 6 s. A stall of 100 ms started the same takeover.

A tester's profile of the successor gave these µs for each party:

| | library, site of two | WebRTC, two | WebRTC, four |
|---|---|---|---|
| open the ticket, build the leg | 9 | 7 | 8 |
| new ticket and status | 4 | 4 | 4 |
| send and read signals | 8 | 7 | **36** |
| bid, or replay | 7 | 2 | 4 |
| signals for each party | 1.5 | 1.8 | **15 to 20** |

On ten cores, 10,000 calls kept 100% in a site of two and 90% in one of four, and 20,000 kept 4%. The tester then put the signals off, and lengthened the next successor's wait.
With 9,000 calls the median gap fell from 237 and 253 ms to 177 and 134, but each party was taken over twice. That was not traced.

## What the collapse was

The simulator shows it, with its model of a real lane at a quarter of the speed. One relay gets all the calls while its three siblings are down, and dies when they are back. With 600 calls their media takes 72% of each sibling.
A temporary patch printed each signal, bid, takeover, loan and verdict, and the backlog. There were five causes, and each feeds the others.

| cause | seen |
|---|---|
| **Lending.** A new edge has no lease from its new standby, and a new lease covers nothing for 100 ms. Only a relay that was already busy asked for a waiver, and only for leases that it had | 9,538 packets went to the standby and back, with 6,509 signals of floors |
| Each takeover sent a lead to every sibling at once, and another with each of two new tickets | 3,547 leads in the first 100 ms, for 1,200 parties |
| An unanswered offer is repeated every 150 ms, to all six other candidates | 657 offers in 100 ms, against 96 before |
| Media that had waited 120 ms did not count as the answer to a bid, since it might have waited through a pause. **So a backlog of 120 ms stopped the takeover,** and the bids were repeated until they ran out | no takeover at all for 400 ms, with 174 of 400 done |
| From a backlog of about 220 ms, siblings take each other for dead, and each bids for all of the other's parties | 2,903 needless changes of edge, with 720 calls |

The study had blamed the number of signals. The worst was the lending, which is no signal.
The trial's double takeover was most likely the lending too: a later successor that is handed a packet while its lead names a dead edge bids at once, whatever its turn.

## The options

| option | |
|---|---|
| One signal lists the parties taken, 60 to a datagram | Exact, but each sibling still visits each session in the burst. Not built |
| One signal makes each sibling rewrite its leads | The same visits, and it is wrong for a party that the standby could not reach. Not built |
| A longer fixed wait for later successors | The tester's trial. Any wait is too short for some backlog, and too long for a second failure |
| Name no standby until there is time | No lease, so no lending. But each party then needs a second exchange with the far edge, and a third ticket. Not built |
| **One signal, repeated while the relay is behind, that changes no session** | Chosen. A sibling reads it when a party's turn comes. A waiver is asked for with it |

Leads are *owed*, and not queued: the session lists who has yet to hear, and one chore sends the latest lead to them all. That replaced the queue of messages for other sites.

## What each part gains

Each row turns one part off. These are single runs of the simulator. Each cell has the percent usable, and the longest gap in ms.

| | 600 calls | 720: media takes 86% | 600, and a stall of 120 ms | 200 at a tenth of the speed, with the siblings starved to 30% for 350 ms |
|---|---|---|---|---|
| **all on** | **100; 162** | 74; 1,725 | 28; 627 | 0; 778 |
| all off | 0; 1,182 | 0; 4,010 | 0; 1,872 | 0; 2,417 |
| the message | 0; 3,404 | 0; 3,571 | 26; 574 | |
| waivers with it | 0; 333 | 0; 1,139 | 5; 976 | |
| leads to siblings are owed | 100; 197 | 48; 955 | **100; 195** | |
| a relay that sends it has not failed | the same | 1; 2,925 | 28; 585 | |
| a bid is won in a backlog | the same | the same | the same | 0; 1,845 |
| offers go slowly, to one relay | 100; 162, with 8% more signals | 71; 1,630, with 42% more | 26; 599 | |
| a bid is not repeated into the backlog | 100; 164 | 70; 1,365 | 55; 687 | 0; 779, with 55% more bids |

In the last column, a world that differed only slightly showed no gain from winning a bid in a backlog: it depends on whether the wait passes 120 ms before the last answer is read.
Without the message, owed leads are far worse than none: 3,449 takeovers for 1,200 parties. With all on there are 1,200 in each of the first three columns.
In the first 400 ms the siblings sent 4.0 signals for each party, against 13.2. Three of the four are between the call's two legs.

**The last three columns are beyond what a relay admits,** and what is left there is [overload control](overload-makes-less-work.md): from a backlog of 130 or 220 ms it suspends calls until the backlog is gone.
The stall's column sits on that threshold, so its figures jump. At 40% of the speed, with 960 calls, the same stall kept 94%.

A stall costs more than a death, since the edge comes back, forwards all that it has queued, and offers itself for every party. Three more parts are for that:

| part off, with 960 calls | usable, % | |
|---|---|---|
| none | 94 | |
| the order of successors stays while the relay is behind | 63 | the old edge became every party's standby, which cost each a new ticket and three more signals to the far edge |
| the old edge is told as soon as it is heard again | 91 | 13 needless changes of edge, and 229 with 600 calls |
| waivers between relays with unlike numbers of lanes | not run | with 240 calls at a tenth of the speed, before the other two: 15,982 loans and gaps of 2.7 s, against none and 0.7 s |

## What had to be guarded

- **The standby dies while it owes its leads.** The far edge knows its epoch, and the next successor does not, so that would take over under a lower one. It skips one round of epochs for each earlier successor that has said it is catching up.
- **A relay that hears nothing** takes all its siblings for dead, is behind for that reason, and could keep them from its parties. So it sends the message only to siblings that it takes for alive.
- **For ever.** The first version began the 5 s again at each takeover. Ordinary hand-overs at an overloaded relay would have held its successors back without end. Now only a sibling's failure or restart begins them.
- **A relay of `6a4c57e6`** drops both new messages. As a later successor it bids 150 ms after its verdict, unless its lead has come. A standby sends about 1,000 parties' leads in that time if it has no backlog, so beyond that some are taken twice, as they were before.
  On real processes with 1,000 calls, one or three of the four relays ran `a9bb70db`, whose election is the same. 99.9 and 100% stayed usable, and no packet came twice.

## That nothing else is worse

`sim compare` against `a9bb70db`, with seeds from 8,400,000, found no difference beyond noise. In 100 seeds of the WebRTC sweep 53.7% of the calls hit were usable, against 54.1, and six seeds failed on each side. In 100 with severed relays every figure was the same.
In eight seeds each of the fault table's `edge-crash` and `pause`, WebRTC's usable calls were the same: 95.4 and 95.2%.

## What a party costs

These are µs for each party at all three siblings together, from their verdicts until 95% of the parties are attached. They are from `perf` on real processes, with 1,000 calls, three runs in turn, **on a loaded machine**.
Media and the kernel's sending are left out. The first column also leaves out its lending, and the signals that came after that time.

| | before | with the rules above | and the changes below |
|---|---|---|---|
| verdict and bid | 1.4, 0.8, 1.2 | 1.2, 1.2, 1.1 | 1.0, 1.4, 1.0 |
| become the edge | 1.8, 1.9, 1.7 | 2.1, 2.7, 3.8 | 1.2, 1.2, 1.2 |
| open the ticket, build the leg | 5.9, 4.9, 7.2 | 8.2, 7.5, 9.4 | 4.7, 6.4, 5.6 |
| signals | 9.2, 7.7, 16.5 | 8.0, 6.2, 5.7 | 4.0, 5.2, 2.7 |
| timers | 1.4, 1.0, 2.6 | 2.0, 2.4, 2.9 | 1.1, 0.9, 0.6 |
| page faults | 3.0, 3.6, 3.6 | 2.5, 2.5, 1.9 | 2.1, 2.4, 2.2 |
| **all** | **23, 20, 33** | **24, 23, 25** | **14, 18, 13** |

The aim was 10, and is missed. A run has about 200 samples, and nothing in the middle column's third row had changed, so that row shows the noise. The four changes were measured only together, but each has its own row:

| change | row |
|---|---|
| A session keeps its list of candidates. A takeover made that three times, and each ranks every relay of three sites. It was all of a party's work that grew with the site | become the edge |
| A signal to the relay itself is not encoded. That helps only where both parties have one edge, as in this benchmark | signals |
| A relay that is behind first looks at a new party after 100 ms, and not at once | timers |
| The standby allocates the downlink when it hears that it is the standby | page faults. No gain showed, and every standby would pay the memory, so it was taken out again. It is in "Keep a party's candidates and its standby's downlink ready for a takeover" |

**A takeover still allocates:** the leg, its uplink, the downlink, the lists of digests, and each signal. The leg is not built ahead, since it depends on the link state and on the other party's edge at that moment.
The ticket could be opened ahead, which is about a third of the leg's instructions. But every takeover gives the next standby a new ticket, so that work would only move to the time when the site is catching up.

## At full size

`bench big` on 32 quiet AMD EPYC cores. The relay was `8892bca0` with the changes for speed above. The site of four ran three times in turn with `a9bb70db`. The site of two ran only twice, and not in turn. All these runs were valid, and no packet or message was wrong.

| | admitted | usable, % | WebRTC audio | library audio | median gap, ms | longest, s |
|---|---|---|---|---|---|---|
| four, before | 20,930, 21,035, 21,301 | 2.1, 1.7, 4.3 | 0, 0, 0 | 20, 16, 43 | 406, 501, 350 | 5.3, 3.9, 2.7 |
| four, after | 21,104, 22,025, 21,981 | **91.7, 97.8, 91.3** | 94.9, 100, 94.6 | 66, 79, 65 | 146, 148, 152 | **2.3**, 0.31, 0.81 |
| two, `--admit-all`, after | 22,222, 22,222 | 98.0, 97.7 | 100, 100 | 81, 77 | 135, 142 | 0.28, 0.27 |

**The aim of 99% is missed, and the first run still broke promise 1.** That run was not traced. The siblings' 18 lanes took 17.5 cores, so a lane probably suspended calls, as in the simulator.
Where WebRTC audio kept 100%, nearly all of the miss is the library's callers, whose gaps reach 260 to 310 ms with no loss. Nothing here changed their failover.

Four earlier runs had the rules above, and not the changes for speed. **None of them counts:** the host took 8 to 17 cores where that is known, and calls had gaps of 1 to 6 s before the fault.

| | admitted | usable of those hit, % | gap in ms: median; longest | |
|---|---|---|---|---|
| a site of four | 13,820 | 1.3 | 431; 5,397 | the host took 16.6 cores |
| the same | 15,993 | 93.5 | 135; 241 | its verdict was not kept. The victim had 87% of the calls |
| the same, `--stall` | 21,659 | 33.9 | 145; 9,175 | 8.4 cores |
| a site of two, `--admit-all` | 22,222 | 0 | 404; 1,727 | 8.6 cores |

## What is left

- A lane with a backlog sends each party five challenges a second, which is about 8% of its time in the simulator. Its own backlog counts in the echoes' round trips, so packets seem to have waited on the last mile. That is a rule about ages, and was left alone.
- When the waiver ends, each party's floor is named and confirmed within 20 ms. That is two signals for each, at a relay that has caught up.
- The message goes only to siblings. Candidates at other sites learn of a takeover from the leads, as before.
