# What only the full size showed

*Written between `6ee8d32` and `f7f1bb5`, with figures from working copies of that time.*

Each of these passed every small scenario. All were found in the simulator, on the measured world.

**Link state never went quiet.** An idle world of 8,400 relays sent 1,150,000 link-state datagrams a second, and links
turned "unsettled" every second or so with no fault. A million idle trunks at 0.1% loss drop hundreds of probes a second,
and one probe in twenty reads as 5% loss, which is worth 15 ms of delay and so was urgent news. And any change at all,
even a millisecond of jitter, went to all 59 other relays of every site within 40 ms. Now two losses prove
nothing, 1.25 ms is noise, and only news that can move a call is hurried. That world now sends 87,000.

**A storm of editions.** Each steward checks the signature of every other's editions, which could come 50 times a
second from each of 139 sites. In a troubled cold start, those checks were over a third of all the simulator's work. After four
in a row, a site now publishes once in 2 ms for each site in the world, so no steward gets over 500 a second.

**Editions crowded onto the best links.** Every site writes to every other, and the best paths share a few links. With
only 35 sites, an idle world's fullest link carried 53 kbit/s. Editions without news now take each pair's own link. It now carries 8.

**A herd deafened its steward.** When congestion moved 110,000 calls, each asked for a new backup within 300 ms. London's
steward fell so far behind that it was taken for dead, and so were its successors: the office changed hands five times in 0.8 s,
and each new steward grants nothing for 2.2 s. A site's edges now share 20,000 such asks a second. The moves themselves never wait, since
their room is held already. The cost is that such a herd goes without new backups for up to 5 s. (A [window](../decisions/failover/hubs-and-dark-sites.md#a-hubs-leader) has since replaced that rate.)

**One relay was gateway for three backups.** With the steward cured, three of London's links still shed 15 to 17% of their
calls at once, though none was full. Hashing had made `london/39` a gateway of all three, and a ledger counts a site's relays
only together. The rule that a link takes half of each gateway had also forgotten that what comes in must be sent on. Now each
direction takes 40%, and in a site with four relays for each link no relay serves two. The herd then shed on no link but the one that was congested.

**And so were the planet's gateways.** There each relay must serve many links, and with 78% of the calls up, five of
Tokyo's links began to shed together, and then New Delhi's. Scaling a smaller run's link loads up gave these for the fullest
relay of 25 Gbit/s, where the mean in its site was 11:

| gateways for each link | 4 | 6 | 8 | 12 | 16 |
|---|---|---|---|---|---|
| fullest relay, Gbit/s | 37 | 31 | 27 | 25 | 21 |

Sixteen gateways that each kept a trunk to sixteen would need ten times the trunks, so they work in crews of two. With a
tenth of the calls and of the capacity, no link then shed. It makes an overfilled relay unlikely, not impossible:
nothing yet counts one relay's load.

**Good news was a flood too.** Hundreds of links are unsettled by a cold start, and settle together five seconds later. That
peaked at 1,210,000 datagrams a second, twice what a dark site causes. In a large world it now waits for the next edition, and the same run peaks at 583,000.

**Both parties in a dark site lost each other for 4.8 s.** They sought each other at their home site for as long as the link
state said that it could be reached, and the last of its 139 idle links was found dead only after 3 s. A party that has had
to leave home now also seeks where both would turn. The longest gap in that outage, with 60 relays a site where there had been six, was then 482 ms.

## Other runs

[Scale](../../docs/test/scale.md) has the current figures, most of them from a machine so busy that a run got two to eight of its 32 cores.

- At `78410fd`, on 32 idle cores, the planet took 12 min 45 s, 19,600 s of processor and 22.9 GiB, with much the same results as at `1c2f9cd`.
- In an early run of the tenth, the busiest link was Singapore to New Delhi, and 79% stayed usable. The simulator was then starving replays.
- At `7b485d5` the herd again met every expectation, with every measured call usable and a longest gap of 118 ms.
