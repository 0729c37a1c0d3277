# A record's evidence where no meter is

**The problem.** A record has three meters in each direction, but a stock client gives no third, and no meter sees both ends of a failover. The record then reported what it had as if that were all.
A tester found two plain cases. A Chromium page that lost 22% on its downlink was "usable, 0.2% lost". In the demo, with the edge of a call from London to Sydney killed, the page had a gap of 352 ms and lost 17 packets, and its record said "usable", 71 ms and 0%, three times of three.
[The manual](../../../docs/operate/records.md#stock-clients) has today's rules.

## The downlink

| option | |
|---|---|
| the page sends its `getStats` counts on its socket | exact, but only for pages. Not built. It would be a real third meter for them |
| `unknown` for every stock client | true, and it would end the main number for four callers in five |
| **count the challenges that go unanswered** | chosen. An edge sends a browser about six a second anyway, so it costs no packet |

A challenge is *missed* only once a later one is answered, so a party that leaves misses none. The uplink's loss is measured and taken out.
With 70 samples in 12 s, one missed challenge is 1.4%, which is over the bar of 1%. So the share itself can't be the verdict: on Wi-Fi that loses 0.2% each way, one party in four would miss one.
The verdict goes by the binomial's tail instead. The tester's case now reads "14 of 76 challenges or their answers were lost (18%)", beside 18% by the page's own count.

**A wrong guess.** I expected every outage to show as a run of missed challenges. A downlink that was cut for 800 ms showed none: the edge had asked its standby to try, the standby won when the path came back, and no later answer ever came to the first edge.
So an edge also reports challenges that were overdue when the party's media last came.

## The failover

The next edge already estimated the loss by the time, with two faults. It took more than 15 missing packets for a mute and counted none, and a path of 300 ms loses 17. And it did not count at all at a site of three relays.
Now the limit is the path's round trip and 300 ms, and the gap runs from the dead edge's last datagram to the first audio. In the demo the page had 355 ms, and its record 366.
In the stories the two agree within one packet and 30 ms. Video is taken to have lost the same time.

A silence may also be the sender's. Each meter now notes whether its sender ever paused, so the merge knows: a steady sender's silence is a gap, however long. The verdict is worked out for the least and the most harm that fit, and is `unknown` if they differ.
A study proposed `unknown` within a fifth of the bar. One packet either way is the estimate's real error, and a fifth would be three packets in a call of 30 s.

**Another wrong guess.** The first version counted 5 to 7 packets as lost for parties that had lost none. A failover replays old packets just behind new ones, and a meter took all that came before its first packet for repeats.

## Beside the judge

Simulated calls of 12 s on average, between four sites of two or three relays. The faults are those of `tests/outside/records_agree.py`, one every 11 s, on eight seeds; the rest have three seeds. Each cell is before → after.

| calls | how many | usable, recorded `unknown` | usable, recorded unusable | unusable, recorded usable |
|---|---|---|---|---|
| library, with faults | 2,644 | 0 → 0 | 0 → 0 | 1 → 1 |
| library, no fault, the four last miles below | 2,024 | 0 → 0 | 0 → 0 | 0 → 0 |
| WebRTC, faults, up to 90 ms apart | 1,220 | 2 → 9 | 2 → 3 | 7 → 1 |
| WebRTC, faults, up to 300 ms apart | 1,201 | 1 → 2 | 5 → 4 | 1 → 0 |
| WebRTC, no fault, clean | 434 | 0 → 0 | 0 → 0 | 0 → 0 |
| the same, losing 0.2% on each last mile | 432 | 0 → 0 | 0 → 0 | 5 → 6 |
| 0.5%, with stalls of 80 ms | 428 | 0 → 7 | 8 → 8 | 156 → 134 |
| 1% | 434 | 0 → 3 | 0 → 1 | 107 → 76 |

The last two rows are the honest limit. Two last miles of 0.5% put every call at the bar, and 70 challenges can't tell 0.5% from nothing. Those records say "usable as far as was measured". Only the client's own count would settle them.

**On real processes** (`records_agree.py`, seed 860119, a development build on a busy machine), all 1,305 calls had one record, and 1,298 agreed with the judge: 480 of 480 by the library, 466 of 471 by WebRTC, and 352 of 354 by TURN.
Five of the seven were usable and `unknown`. One TURN call of 2 s was recorded as usable, though its server failed in its last second. The last run before this had 95%, and 296 of 336 by TURN.

## What is left

- An edge that is lossy and not dead can lose a party and get it back, and then counts what another delivered as lost. A dead edge's counts since its last ticket are still missing.
- A party that changes site is given the least gap that this takes, and no loss. Its verdict is right, since that gap is over the bar.
