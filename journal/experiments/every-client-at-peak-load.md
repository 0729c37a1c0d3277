# Every kind of client at peak load, under faults

A tester who wrote none of the product recorded what clients sent and got back while full relays and their stores failed, and held that record to [the promises](../../tests/outside/PROMISES.md).
[The last such checks](a-fleets-record-at-capacity.md) had a dozen calls, no relay that was short of processor time, and a rig outside the repository.

**On the final code no acknowledged message was lost, no packet came twice or late, and promise 1 held.** But 162 lesser checks failed, so 10 of the 15 runs did. Each is listed below.

## The final check

The program was a release build of `87a13d7f`. The seeds were drawn afterwards: 466736, 543170, 727359, 752269 and 765390. Each ran all four worlds once, and none was run again.
A run had six cores, where the checker asks for seven. Four ran side by side, on a virtual machine of 32 that other checks used too.

    tests/outside/at_peak.py cores --seed 466736    # and `floating`, and `links relays`

| world | what was full | callers at London | faults of relays and links | of stores |
|---|---|---|---|---|
| `cores` | processor time | 808 to 2,750, with those being refused | 60 | 35 |
| `floating` | processor time | 544 to 917 | 40 | 20 |
| `links`, `relays` | bandwidth | 15 to 43 | 80 | 30 |

We placed 7,724 calls, and 2,373 were admitted: 1,503 of the library, 360 by ICE, 326 by TURN, 99 in rooms and 85 of the sidecar.
TURN users changed network 325 times, 41 TURN calls met a kill in the world with floating addresses, 65 parties moved to another site, and 125 calls' mail was packed before it was collected.

| held | times |
|---|---|
| each acknowledged message came, in order | 250,557 |
| no message was changed, or came again beyond its window or without its mark | 251,700 |
| a packet came once, unchanged, to its own call and within 400 ms | 8,134,041 |
| media was back within 1 s of each single fault | 2,353 calls |
| so it was for stock clients in the world with floating addresses, and for a dark site's callers | 429, and 66 |
| a TURN call kept its place as it changed network with no fault | 144 |
| `settled` was true only with every message | 7,890 |
| a relay with an old or empty disk admitted no denied call, and none was ready with an old directory | 40, and 13,501 |
| relays and stores came back with no help | 265 |
| no call with a gap of 300 ms was recorded as usable | 1,488 |
| the checker noticed a doctored record | 800 |

### The failures

| how many | what | where | cause | whose |
|---|---|---|---|---|
| 17 | P210: gaps of up to 324 ms at one kill | `cores`, 752269 | The edge had just said that it was overloaded, so its callers and its standby waited [200 ms more](../history/takeovers-in-full.md#what-senders-do) before they took it for dead. The rehearsals showed this too | **the product's,** by design |
| 20 | P210: gaps of up to 330 ms at two kills | `cores`, 466736; `floating`, 543170 | They are as long, and at the first the standby's verdict came after 240 ms. But the dead edge's last metrics, 110 and 250 ms old, showed no overload | the product's; **the same cause is likely, and not shown** |
| 2 | P210: 206 and 230 ms | the labs, 543170 | London to New York at a site of two, where such gaps are usually 160 to 190 ms | the product's, [and known](checking-from-outside-at-peak-load.md#lesser-things) for WebRTC |
| 71 | a cell in doubt: 57 parties ended unsettled, 10 had marks, and 3 had an error with their packed mail | `cores`, 752269 | A relay restarted while all three stores did. All acknowledged mail came | [a stated limit](../../docs/operate/mailbox.md#a-store-that-has-lost-mail) |
| 2 | P200: marks with no restart | `cores`, 543170 and 727359 | All stores were down | [not kept](../../tests/outside/PROMISES.md#not-kept) |
| 35 | P6, P32, P103: gaps of 200 to 290 ms, a little loss, and four restarts of 1.0 to 1.2 s | four runs of `cores` | All were within the same 24 s, as those four fleets filled together. The checker and its cores stalled at each, and two runs lost packets in the same millisecond. The fifth, which began later, had none | the machine's |
| 7 | P6, P44, P88: video gaps of 203 to 228 ms | the labs | After a cut-off relay or a site's drain, a sender was told 50 kbit/s, and so sent a packet every 200 ms. Audio went on | the product's: it cuts video (P23), also in a site's drain, which P222 does not allow |
| 2 | P32, P44: a party was admitted 1.2 s after its restart | `cores`, 765390 | Its edge was paused just then | two faults at once |
| 2 | P6, P103: one WebRTC call lost 12 packets of video in 4 s, with no fault | `floating`, 543170 | London was up to 67% busy | **not traced** |
| 1 | P6: a TURN call without ICE had no 508, and no media for 14 s | `relays`, 543170 | It dialled 3.6 s after London came back from the dark. A ChannelBind succeeds after 1.5 s if admission has not answered, and London was full. That is read from the code, and no log shows it | the product's |
| 1 | P6: a room's call had no answer in 4.6 s | `cores`, 727359 | Its newcomer's other calls were refused then, which hung it up. All stores had just been killed, and why the refusal took so long was not traced | the product's |
| 2 | the world was not shown to be full before a fault | `cores`, 543170; `relays`, 765390 | Calls were refused, but the lanes were 26% busy, or 38% was reserved | the rig's |

The gaps at a kill and the TURN call have no test of their own. Not tried: real browsers and stacks, TURN with ICE, media on TCP, reloads of pages, sites of more than two relays, and power cuts. Only our own calls were judged, and not the bulk load.

## What the checker gained

[`at_peak.py`](../../tests/outside/peak/README.md) already had the library, ICE, the sidecar and TURN among 1,500 offered calls. We added to it, and did not move the other rig in, which had no bulk load.

| new | how |
|---|---|
| floating addresses | a fourth world, with each host in a namespace behind a router. A TURN call must outlive its own server there |
| TURN calls that change network | a party vanishes for about a second, and allocates from another address at either server |
| moves between sites | a party that is 20 ms nearer to other sites; a site that is drained; a site that goes dark |
| rooms | `joinRoom` under Node does the signalling and the messages, and the checker's ICE clients carry the audio. So the same judge sees both |
| packed mail | the cell is crowded from its first call, and etcd is asked whether a ledger has gone to a shelf before its mail is collected |
| ten more doctored records, and evidence under each failure | |

## Rehearsals

They ran on five or six cores of a machine whose load was 120 to 320, with programs of `da657ad9` and soon after. So their gaps are no figures, but they showed how the rig could mislead.

| what we saw | cause | what we did |
|---|---|---|
| the checker stalled 2,070 times in one run, and calls broke promise 1 | it waited for a core behind its own parties | it now runs before all that it starts: 3 to 53 stalls |
| a store stayed a learner for over a minute, four times in one run | we had lowered the stores' priority, and the load saturated the cell. It lost nothing | the stores go where there is time. A learner that is as starved as a saturated leader may still never catch up |
| gaps of 200 ms in many calls at once, and once 1.1 s of video | the four small relays shared their core with the stores and the load, and took each other for dead | they have it to themselves |
| 34 pages seemed to lack acknowledged messages | each had ended unsettled, or not yet, while the cell was saturated, and we did not run it again | pages now collect again, as library parties do. None has lacked any since |
| a TURN party's move failed with 438 | our client did not repeat its request | it does |
| pages' offers took 10 s | the pages' one process stood still. With the stores stopped and time to spare, an offer and its answer take under 0.1 s | its stalls are recorded, and it keeps at most a dozen calls |

Three finds were the product's:

- **A record called a call usable whose video had frozen for 770 ms.** The sender had been told to send 50 kbit/s, so only 16 packets were lost. The meter counts a gap only as far as lost packets explain it, and read 120 ms. A burst of loss before a mute looks the same to it, so such a record now says `unknown` (`27bc3487`).
- **A party that joined again without state was silent for 2.4 s,** until a cut healed. It had dialled the edge that was cut off from other relays, in a full site. That is two faults, and was seen once. On an idle fleet six such rejoins took 0.2 to 0.3 s, so its cause is not known.
- **A party that was nearer to another site came back to its old edge** as that edge's cut healed, and stayed for 11 s. Two relays then drew it to and fro for 1.4 s. It heard no gap. Another, placed a second after a cut had healed, had not moved 6 s later. The manual gives no time for a move, and the checker allows 5 s.

In four runs a relay restarted while all three stores did, and the cell was in doubt, as [the manual](../../docs/operate/mailbox.md#a-store-that-has-lost-mail) says. It delivered all that it had acknowledged. The checker now renews such a cell.
