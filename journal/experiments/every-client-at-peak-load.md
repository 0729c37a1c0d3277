# Every kind of client at peak load, under faults

A tester who wrote none of the product recorded what clients sent and got back while full relays and their stores failed, and held that record to [the promises](../../tests/outside/PROMISES.md).
[The last such checks](a-fleets-record-at-capacity.md) had a dozen calls, no relay that was short of processor time, and a rig outside the repository.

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
