# Two watchers for each relay

**Problem.** A standby probed the edge of each of its parties every 20 ms, and an edge probed each standby and witness for its leases. In a site of 60 every relay is a standby for every other, so each lane sent 4,280 probes and answers a second.
That is the brief's first failure of scale, inside a site. On separate machines probes were half of all datagrams. A host that was late took its siblings for silent, which made more probes and kept it late.
Link state had a like fault: with 140 sites on late hosts some link always had news, and leaders sent 25 bundles a second.

## Options

| | |
|---|---|
| probe less often in a large site | slows detection by as much as it saves |
| give each edge only a few standbys | a dead edge's parties would fall on those few, and credentials already name their candidates |
| ask one watcher for each edge, as for [another site](one-watcher-for-each-site.md) | 59 requests to renew for each lane, and a watcher's own death needs a second mechanism |
| believe the watcher's verdict | one deaf watcher would move all of an edge's parties |
| send the verdict only as a hint | each standby's trunk then needs its own 27 ms |
| **a ring, with the hint sent at the first missed round, and counted by the trunk** | taken |

None of the first five was built. [The manual](../../history/paths-and-hops-in-full.md#probing) has the rules. The trunk stays the one detector, and the ring only decides whom to probe. The ICE agent's own timer for probes is gone.

A verdict took a mean of 10 ms for the next probe, and 27.5 for the trunk. Now it is 6.7 for the first of two watchers, 20 for the round, and 9.2 for the standby's two probes.

A lease was already renewed by the standby *or* the witness, and the witness is the relay after the edge for all standbys but that one. So one trunk renews them all, and the rule that keeps packets from being sent twice is unchanged. That is also why relays of `6a4c57e6` can be edges, standbys or witnesses beside new ones.

## Figures

Simulated, one seed each. *Before* is `a121cd83`. The counts are datagrams a second in the whole world, with answers.

| a site of 60 | probes | link state and reports | needless moves |
|---|---|---|---|
| 3,000 WebRTC calls | 256,712 → **15,824** | 362 → 441 | 0 → 0 |
| 300, and each relay stalls for up to 50 ms each second | 82,485 → 15,019 | 366 → 3,362 | 339 → 490 |
| a few library calls, among 139 lone relays; all stall four times a second | 4,770 → **13,530** | 19,189 → 21,932 | 484 → 445 |

The last row's two runs lasted 14 and 12 s. The needless moves rose because standbys no longer hesitate: those edges had really stalled.
That row's LSAs, as they reached the large site's leader, were replayed through both rules for bundles. In four spans of 3 s the old one made 18.7, 12.3, 7.0 and 5.0 bundles a second, and the new one 3.3, 2.0, 2.0 and 2.0.
The real fleet's 25 was not reproduced. Nearly all of that news was a change of 10 to 25 ms on an idle link.

The fault table's sites have three relays, and so no ring. So five relays of a site of 16 were struck in turn, under 64 WebRTC calls and 16 of the library on radios. `meshline sim compare`, eight seeds:

| each of them | usable of those hit, % | longest gap, ms |
|---|---|---|
| crashes | 99.3 → 99.3 | 177 → 172 |
| crashes, with two or three lanes each | 99.8 → 99.3 | 162 → 169 |
| crashes, and all stall for up to 50 ms each second | **78.4 → 97.1** | **581 → 213** |
| pauses | 99.3 → 99.3 | 174 → 172 |
| is cut from other relays | 86.4 → 85.9 | 443 → 439 |
| hears none | 93.0 → 98.0 | 263 → 236 |
| is heard by none | 86.3 → 85.0 | 464 → 468 |
| loses 30% | 65.4 → 67.2 | 205 → 183 |

Only the bold ones are beyond noise. Where a relay hears none, four seeds failed before and two after. In those that were read, a call that the judge counts as not hit had a gap of 200 to 260 ms.

Five relays of `6a4c57e6` and five new ones ran as one site, on real processes and a busy machine. In two runs an old one crashed, and new ones crashed and paused. Every call stayed usable, and no gap reached 100 ms.

The table's own rows `edge-crash`, `pause`, `cut` and `one-way-cut` gave the same figures before and after, in eight seeds of their WebRTC audio.

### Real processes

One site of 60 in the lab, on an AMD EPYC, three runs in turn. The three loads ran at once, on 4, 8 and 20 cores. Time and wake-ups are those of all a relay's threads.

| for each relay | `6a4c57e6` | new |
|---|---|---|
| one library call: % of a core; wake-ups a second | 0.67 to 0.74; 130 to 133 | 0.69 to 0.75; 128 to 130 |
| 120 WebRTC calls: % of a core; probes a second | 4.2 to 4.3; 430 | 4.0 to 4.4; 235 |
| 1,500: the same | 23 to 24; 940 to 1,370. **All invalid,** since the lab's network fell behind | 8.8 to 9.1; 248, and every call usable |

## What went wrong

- **The first version made late hosts worse.** With stalls of up to 50 ms each second, a crash left 72% of its calls usable against 78. Two watchers notice more stalls than one standby did, and a standby that lost two siblings within 150 ms hesitated for 450, in case it was cut off itself.
  A failure that another relay has reported now causes no hesitation. That alone gave 98%.
- **Reports made a storm of their own.** The simulator's network has no limit, and did not show it. On real processes with 120 calls, the lab's network fell 20 ms behind, every watcher reported both wards to 59 siblings, and that kept it behind: three runs of three were invalid, with 4,700 signals a second, where `6a4c57e6` was valid.
  At first every relay also asked every other as duty began, which was enough to start that. Now a report needs another sibling's prompt answer, reports have a budget, and duty goes round the ring.
- **The trunk's own `false_alarm` was no measure of a ward's stalls.** It counts only silences in which nothing was lost. With it, half of the stalls in a story were still reported.
- **A storm needed no WebRTC party.** A lane with a backlog, within 5 s of any sibling's silence, said that it was *catching up* to all 59 every 50 ms, and began to watch them all. It now tells only the candidates of its parties, if it has fewer parties than siblings.
- **One lost datagram brought 500 probes a second on its trunk,** so a site whose network lost 3% would have sent 30,000 from each lane. This was read, and not seen. Those probes now share a budget.

## Left

- **A host that is full can still stay so.** Of 140 real sites of 60 on separate machines, about half sent 1,500 to 3,900 probes a second from each relay for minutes, many before any call. Their trunks to siblings fell silent about three times a second. The ring does not bound those probes.
- **The ring costs the same for one call as for thousands:** 200 datagrams a second for each relay. Below about 50 calls in a site of 60, that is more than before.
- **Each lane renews its own leases,** with 50 to 70 probes a second. A standby's lane asks the witness's lane, so one lane's probes can't stand for another's. That also lets a single stalled lane be noticed.
- **The relay before a dead one probes all its standbys,** as every relay did before. Waivers would cost a fifth of that.
- **A site of up to four has no ring,** since three probes are hardly more than two.
- **Failures are not paced.** If late hosts make idle links seem down, leaders still send up to 25 bundles a second.
