# One slow host limits a link for all its gateways

Status: mended.

**Found by** [the herd at full size](../../experiments/the-herd-at-full-size.md), the first runs with a dozen real gateways at each end of a link.

**How it showed.** With no fault, one host lost 40% of its time to its hypervisor. Its site cut its links' rates 35 times in 30 s, and limited one of 5 Gbit/s to 0.4. When that link was really halved, the same happened to both ways round.
Those traced runs also had the mistake in the reports that is listed below, which made limits last. Unchanged 0.3.0 showed it too: in one run it lost up to 35% of its packets before any fault, where the mended relays had lost none on the same hosts.

## Five causes

A host that is slow to send delays its datagrams on all its trunks, just as a queue on each link would. Among 24 rented hosts, one or two always were.

| cause | fix |
|---|---|
| Any lane's cut was taken by all, scaled up to the whole link's load | Where four or more relays serve a link, a lane reports its first sign of congestion at once, and the others answer. A cut needs half of those that have samples. One that does not answer counts against it |
| The first to cut measures and tests for all, and of equal cuts the lowest wins. So the worst host did: one estimated 23% where 85% was true, and another undid a true cut | A lane that was outvoted in the last 5 s leaves one cut to the others. A witnessed cut is confirmed if the delay then responds, whatever it rose to |
| On a limited link every cut counted as confirmed, at no more than what was being sent. So each false alarm lowered the limit for good | A cut whose delay has gone before the cut could take effect is undone |
| The probing curve stood still while any lane was overloaded, and of 72 one often is. This was read in the code, and not shown by itself | It stands still only for a quarter of them |
| A lane whose trunks were all backed up took that for a deep queue, and advertised that all calls must leave. 12,430 did, and came back a second later | That, and the rate that its brake measures, count only if half of the others are troubled too |

A link with fewer than four relays at an end has only the third and fourth fixes. A relay of 0.3.0 counts as a witness whenever it answers.

## What was tried first

| try | result at full size |
|---|---|
| No cut if most of the load has said that it is calm | It never stopped one. A slow host's question is slow too, so it cut before any answer came |
| Witnesses weighed by their load, among the siblings that the lane hears | A slow host hears few siblings. And on an idle way round its own detours are most of the load, so it cut that to 20 Mbit/s just before the herd came |
| The new field left out of a report when false, as the one before it was | Fields go by position, so "calm" was read as "overloaded". The tests now send reports through the encoder |

## Cost

A report has two more bytes. A first sign makes every lane of the site answer, as a suspicion did before. In the last run with a trace, the true cuts came 158 and 243 ms after the fault was ordered, where they took 136 to 192 in the runs before.
A queue that fewer than half of a link's gateways meet, as on one member of a bundle of links, is no longer cut for. It was not before either, if any of a lane's trunks missed it.

**Left.** When many hosts are slow together, as in a reroute's burst, the ways round are [still cut](bug-a-halved-link-spoiled-all-its-calls.md#at-full-size). On a link that is wholly idle the others have no samples, so a slow host can still limit it to next to nothing, until probing lifts that a few seconds later.

**Tests.** In `links/bandwidth/tests.rs`: `a_queue_that_one_or_two_gateways_of_six_see_is_not_the_links`, `a_host_that_was_slow_alone_leaves_the_estimate_to_the_others`, `delay_that_passes_by_itself_does_not_lower_a_limit` and `one_gateways_overflow_sheds_nobody_elses_calls`. The last was not run without its fix, and the rule on the curve has no test of its own.
