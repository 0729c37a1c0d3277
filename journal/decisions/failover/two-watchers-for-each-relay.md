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

None of the first five was built. [The manual](../../../docs/design/probing.md) has the rules. The trunk stays the one detector, and the ring only decides whom to probe. The ICE agent's own timer for probes is gone.

A verdict took a mean of 10 ms for the next probe, and 27.5 for the trunk. Now it is 6.7 for the first of two watchers, 20 for the round, and 9.2 for the standby's two probes.

A lease was already renewed by the standby *or* the witness, and the witness is the relay after the edge for all standbys but that one. So one trunk renews them all, and the rule that keeps packets from being sent twice is unchanged. That is also why relays of `6a4c57e6` can be edges, standbys or witnesses beside new ones.

## Figures

In a simulated site of 60 with 3,000 WebRTC calls, probes and their answers fell from 256,712 a second to 15,824.

## What went wrong

- **The first version made late hosts worse.** With stalls of up to 50 ms each second, a crash left 72% of its calls usable against 78. Two watchers notice more stalls than one standby did, and a standby that lost two siblings within 150 ms hesitated for 450, in case it was cut off itself.
  A failure that another relay has reported now causes no hesitation. That alone gave 98%.
- **Reports made a storm of their own.** The simulator's network has no limit, and did not show it. On real processes with 120 calls, the lab's network fell 20 ms behind, every watcher reported both wards to 59 siblings, and that kept it behind: three runs of three were invalid, with 4,700 signals a second, where `6a4c57e6` was valid.
  At first every relay also asked every other as duty began, which was enough to start that. Now a report needs another sibling's prompt answer, reports have a budget, and duty goes round the ring.
- **The trunk's own `false_alarm` was no measure of a ward's stalls.** It counts only silences in which nothing was lost. With it, half of the stalls in a story were still reported.
- **A storm needed no WebRTC party.** A lane with a backlog, within 5 s of any sibling's silence, said that it was *catching up* to all 59 every 50 ms, and began to watch them all. It now tells only the candidates of its parties, if it has fewer parties than siblings.
- **One lost datagram brought 500 probes a second on its trunk,** so a site whose network lost 3% would have sent 30,000 from each lane. This was read, and not seen. Those probes now share a budget.

## Left

- **The ring costs the same for one call as for thousands:** 200 datagrams a second for each relay. Below about 50 calls in a site of 60, that is more than before.
- **Each lane renews its own leases,** with 50 to 70 probes a second. A standby's lane asks the witness's lane, so one lane's probes can't stand for another's. That also lets a single stalled lane be noticed.
- **The relay before a dead one probes all its standbys,** as every relay did before. Waivers would cost a fifth of that.
- **A site of up to four has no ring,** since three probes are hardly more than two.
- **Failures are not paced.** If late hosts make idle links seem down, leaders still send up to 25 bundles a second.
