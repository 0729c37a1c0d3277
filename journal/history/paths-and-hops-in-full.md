# Paths and hops, with their finer rules

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/design/routing.md) short, and the manual decides where the two differ.

## Routing

An edge picks each call's primary and backup by Dijkstra's algorithm over the sites (`routing/planner`). Link state gives each link's delay, loss and health.
The [directory](../../docs/operate/configuration.md#the-directory) gives its capacity, price and shared risks. A link's cost is a sum of delays:

| term | cost |
|---|---|
| delay and loss | the delay, and 5 ms for each percent of loss over 2 |
| the hop | 1.5 ms; 20 more from 72 ms one way, where a cut freezes video; and 1 more for each millisecond over 110 |
| a recent failure | 120 ms, for new paths only |
| narrowness | against the links around it: 0.25 ms at a fifth, 6 ms at a twentieth, 150 ms at a hundredth. Each denial doubles the ratio for that call |
| [price](../../docs/design/routing.md#price) | 48 ms for each unit, or 12 without video and for a backup |

If the cheapest path is too slow, the quickest is taken. A backup shares no link, transit site or shared risk with its primary, unless no such path exists.
If all are full, the call is refused. A link reserves enough for the worst single failure, and the loss of a shared risk counts as one.

### Price

A link's price is 1 unless the directory says otherwise. `price_ms` under `[policy]` is the latency worth taking to save a video call one unit.
The default [saves 29% of the cost](routing-and-congestion-in-full.md#price), but 9 video calls in 100, not 2, then cross a hop so long that a cut freezes the picture.

### Video on a long link

When one way of a link is cut, its gateway learns of it a round trip later. With an RTT of over about 130 ms, video then freezes for 200 ms or more.
Only a copy on the backup prevents that, and it about triples the call's bytes between sites. `video_copies` under `[policy]` says which calls get one:

| value | calls | more bytes between twenty sites |
|---|---|---|
| `never` | none | |
| `last-resort`, the default | those between sites that no path of hops under 72 ms joins, such as London and Johannesburg | 7% |
| `long-hops` | all that would freeze. Choose it if your links are paid for by their capacity | 70% |

The copies are best effort. A gateway drops them, call by call, once its link or its own load is over 80%, so a full relay sends none (`forward/links/spare.rs`).
[The journal](../decisions/failover/video-on-a-link-too-long-for-repair.md) compares them with parity, shorter hops and a playout delay.

### Links and gateways

The directory alone says which relays serve a link, so both ends agree without a message (`routing/gateways.rs`, `wire/mesh.rs`).
A site's mean relay keeps at most about 128 trunks to other sites. With 140 sites:

| relays at the smaller site | a link has, at each end |
|---|---|
| 18 or more | four gateways. A wide link has more, until it takes a tenth of each or its share of the trunks |
| 5 to 17 | one or more *crews* of two, each with trunks to one far crew |
| 1 to 4 | one crew. The site keeps links to its fallback sites and to a fixed random 64 to 128 others. Calls to the rest take two hops |

A wide link between sites of up to 16 relays is a *mesh* instead: every relay is a gateway, and sends straight to the far edge. It must have a tenth of the rate of all relays at each end,
and its trunks must fit the bound, as they do for 17 sites of eight or 9 of sixteen. Sites of up to four have one at any rate.

Up to 65 sites keep every link. **A link that has its own `mbps` in the directory is always kept,** with gateways for all that capacity.
A link admits no more than its fullest gateway can carry. While fewer than two gateways have been seen to run, the next in rank stand in.

### Placement

A call's edges follow from its name, so [the minting service](../../docs/use/backend.md) tries names until they suit (`routing/placement.rs`). Standbys are still spread over the whole site.

- It avoids *hot spots*: relays that are full, or whose load is over 0.6 and 0.1 above their site's mean. Any relay of a site names them, in `/readyz`.
- If two sites have as many relays as each other, and all are gateways of their link, it picks two that face each other.

| between two sites | a packet crosses |
|---|---|
| in a mesh | 2 relays. Placed calls share one trunk for each pair of relays, which costs less than many thin ones |
| where all relays are in the link's crews | 2 if the call is placed. Otherwise, or after a failover, mostly 3 |
| where only some are gateways | up to 4. Calls are not gathered on those, since a busy link would overload them |

On a hop that is long enough for a braid, every other packet crosses one more.
`meshline mint`, `/v1/turn` and [backends that mint by themselves](../../docs/operate/configuration.md#credentials) don't place calls.

[The journal](../decisions/speed/two-relays-for-a-packet.md) has the options and figures.

### Drains

What is drained takes no new calls. Each admitted call has a turn in every 20 s, and moves only if it gets room. After a failure it may still use what is drained.

| drained | new calls | admitted calls |
|---|---|---|
| a link | go round, or are refused | reserve another primary or backup, and then move |
| a relay | use its siblings | move to their standby, if that has room (`edge/drain.rs`). WebRTC parties [ask each successor](takeovers-in-full.md#moving-by-choice), at other sites too. Other gateways take its transit at once, unless they are nearly full |
| a site | begin at a fallback site | leave it as transit. Its callers move to a fallback site if the call is usable from there, and those links are under 60% full |

A party that restarts before its turn rejoins at its edge. TURN calls can't move.

### The site's leader

It is the highest-ranked relay that has not been silent for 400 ms. Only new calls and link state wait for its successor, which stays until a better one has been back for 5 s.
A new call does without a transit site whose leader has not answered for 3 s.

It publishes its site's LSA at each change, and otherwise every second, or every 25 ms for each site if that is longer. Endless news is slowed to that rate (`leader/throttle.rs`).
So a leader reads about 40 LSAs a second in any fleet. It runs on its relay's first lane, whose admission counts [that time](../../docs/test/scale.md#one-site-of-the-whole-fleet).

A hub's failure makes many calls ask for new routes, so each edge keeps a window of requests (`edge/request_window.rs`). No media waits for them.

### What is surely free

Admitted calls resume with their tickets and ask nobody, so a leader must allow for calls that it can't see.

| when | rule |
|---|---|
| a whole site has just started | no new call for 4.5 s, while its callers come back |
| a leader is new, or was cut off in either direction | it waits 2.2 s for the edges' refreshes, but grants a quarter of each ledger that its predecessor said is half empty. If it fails meanwhile, the next grants an eighth, and so on |
| a party is silent | its reservation is kept for 74 s, unless it is found elsewhere |
| a ticket is older than a hang-up or a lower rate | the call resumes without a reservation |
| a caller has left home, or lost its path | it keeps a claim on both, which new calls must fit beside |
| a caller is away from home | it claims the link from there. A new call or an increase needs a grant for that |
| a call began away from home | it goes there only when that leader has granted room twice |
| a site is split, and has two leaders | each grants up to half of a ledger |
| a link carries less than it should | primaries must fit its gateways' estimate |

If a link holds too much all the same, its leader revokes the newest reservations (`leader/preemption.rs`). Those calls keep their audio and minimum video, and look for another route.

### A dark site

    caller ─ edge, standby (dark)   ✗══ gateway ══ far edge
       ╰──── fallback relay ◀══════════════╯

- A site's `neighbours` are ranked by latency and capacity. Calls are spread over those within 8 ms of the best (`wire/fallback.rs`).
- The caller keeps an idle session at its *fallback relay*, probed every 10 s. It sends copies of its audio there once an acknowledgement is overdue, and moves when edge and standby are both silent.
- Gateways work out the same relay, and copy audio there if one link to its site is silent, or anything if two are.
- If both parties have that home, they have the same fallback relay. It delivers between them at once, until an edge at home answers.
- If the other party is too far from there, the edge names a better site.
- Capacity from the caller's home is requested on arrival. If there is none, the caller is sent home as soon as that is back.

[The journal](routing-and-congestion-in-full.md) has the rarer conditions of these rules.

## Probing

A relay learns that a neighbour has failed from [its trunk](../../docs/design/trunk.md#health), mostly by the acknowledgements of media. It probes where there is too little of that. No rate in this table grows with the site or the fleet.

| trunks | probes a second |
|---|---|
| idle ones inside the site, together | 8 for each relay |
| idle ones to other sites, together | 12 for each relay |
| to its two neighbours on the site's ring, while any caller relies on a standby's watch | 100 for each relay |
| to the next relay, whose answers renew its right to send to WebRTC parties (`ice/custody.rs`) | 50 to 70 for each lane that has such parties. The first lane shares them with the line above |
| inside the site, to [measure loss](../../docs/design/trunk.md#health) once there is some | up to 1,700 for each lane. One that has lately stalled sends 100, and then 40 a second at most |
| to [another site](takeovers-in-full.md#a-dark-site) for whose parties this one has successors | 50 for each site |

Each probe has one answer. A site of two to four relays has no ring: each lane probes the siblings that it relies on, 50 times a second each.

### The ring

A standby must hear of its edge's death within 50 ms, and in a large site every relay is a standby for every other. So the relays watch for each other (`relay/sibling_watch`).
They form a ring in the order of their numbers, and each probes the one before it and the one after it every 20 ms.

| ms after the death | the relay is | what happens |
|---|---|---|
| 7, on average | up | a neighbour sends it a probe, and three more when that is unanswered |
| 27 | suspect | the neighbour sends one signal to each sibling. Each lane that relies on the suspect probes it |
| 36 | down | two of those probes are unanswered too. The lane's trunk is silent, and it [takes over](takeovers-in-full.md#taking-over-an-edges-callers) |

Only a lane's own trunk says that a relay is down. So a watcher that is deaf, or cut off from one neighbour, moves no caller.

| if | then |
|---|---|
| a neighbour has failed, or is of `6a4c57e6` | the relay also probes the next one, as far as one that watches too |
| several in a row fail together | it reaches twice as far at each step, which takes 30 ms |
| no other sibling answers promptly either | it is this relay or the whole site that is late. It reports only a silence of 150 ms |
| its neighbours stall often | after three reports, and then one in 5 s, it waits until a silence outlasts that neighbour's recent stalls |
| a neighbour loses packets | it says so, and the lanes that rely on that relay measure the loss themselves |
| the relay after an edge stops answering | the edge probes its WebRTC parties' standbys instead, until that is back. This alone grows with the site |
| no caller has needed a watch for 20 s | the probes end |

### Link state

A site's [leader](../../docs/design/routing.md#the-sites-leader) passes changes on to its siblings in bundles (`leader/distribution.rs`).

| change | waits for up to |
|---|---|
| a link fails or returns, its congestion changes, or a busy one grows worse; any news of the site's own links | 40 ms |
| another link's delay or loss changes by what is worth 10 ms | 40 ms for a burst of eight, and then for one every 2 s |
| the rest | 500 ms |

So jitter causes at most 2.5 bundles a second, in any fleet. [The journal](../decisions/failover/two-watchers-for-each-relay.md) has the options and figures.

## Congestion

### The scheduler

It is a tree of machine, link and class, like HTB over fq_codel (`trunk/scheduler`). Every byte that a trunk sends is charged to
it, so queues build here and not in the network. Classes have strict priority:

| class | holds |
|---|---|
| control | the relays' own messages, up to a quarter of the link |
| audio | admitted audio, and video at the minimum rate |
| audio protection | retransmissions and failover copies of audio, callers' messages, and WebRTC video at the minimum rate |
| video | admitted video |
| video protection | retransmissions, parity and copies of video; video with no reservation here; calls that have given way |
| best effort | other traffic with no reservation, and all that a call causes before it is admitted |

Within a class, streams take turns: one packet of audio, or one frame of video. Audio waits 80 ms at most, and video while it can still cross in time.
The gateways of a link divide its rate by the same priorities (`forward/links/shares.rs`).

### The estimator

It starts at the configured capacity, and never exceeds it (`trunk/estimator`). It ignores what a machine delays or loses for lack of processor time.

| step | rule |
|---|---|
| detect | A cumulative sum of rises in delay, and of loss beyond 30% (6% on a limited link). One step in delay or one burst of loss is never enough |
| cut | The estimate falls to the rate that was being delivered, as in GCC and BBR. That takes 40 to 80 ms from the first feedback |
| test | The link is sent half of that for at least 80 ms. If delay and loss do not respond, the cut is undone |
| probe | The rate grows along a cubic curve (RFC 9438), faster once past the old limit. Gateways probe with padding, not calls |
| lift | The limit is forgotten when the link has carried 1.15 times what its calls need |

At the first sign of heavy loss or late acknowledgements, video is also copied onto its backups for up to a round trip and 150 ms, unless a gateway is over half full (`forward/links/onset.rs`). The first frame takes the quickest way round instead.

### The brake

Behind a queue of seconds, feedback is too slow for the estimator. Where there is no quick way round, gateways act on earlier signs (`forward/links/brake.rs`).

| when | a gateway |
|---|---|
| acknowledgements are 25 ms later than usual | holds video, its repair and padding |
| delay rises by 15 ms three times, towards a queue of 200 ms | also limits audio, and sends no replays |
| the queue is over 150 ms | sends a twentieth, and has all video cut to the minimum |
| something sent since is acknowledged, or after 3 s | ends the brake. What the link delivered meanwhile becomes the estimate |

### Load shedding

A limited link advertises a threshold, and each call compares it with its own hash bucket, from 0 to 99 (`routing/shedding.rs`). So only the excess moves.

1. The gateway sends the calls under the threshold round the link at once.
2. When the cut has passed its test, the threshold is published, and those calls' edges move them to their backups.
3. A call with no other path stays, and its sender is told the minimum video rate.
4. The threshold falls as probes prove more capacity, and the calls come back.

The receiver has a circuit breaker (RFC 8083) for shortages that no relay can see. If under 70% of the video arrives for 270 ms, it asks for the minimum rate, for 1 to 8 s.
A path of over 375 ms carries only minimum video. [The journal](routing-and-congestion-in-full.md#the-estimator) has the rarer conditions.

### False alarms

A late host looks like a dead one (`forward/reroute.rs`). New packets avoid a silent neighbour at once.
Replays and detours wait until the silence has outlasted its recent false alarms, 70 ms at most, and travel in the protection classes.

## The last mile

The leg between a caller and its edge has jitter, it stalls, and its rate changes. Meshline aims never to do worse there than plain UDP, and to keep audio going whenever the link can carry it.
The journal has [the rarer rules and the measurements](one-hop-rules-in-full.md#the-last-mile).

100 bytes of audio take 173 here: 28 for IP and UDP, 25 for [the trunk](../../docs/design/trunk.md#the-short-header) and 20 for the parties' own seal. A ringing party sends at most 2 datagrams a second, and a muted one 8.

### Audio first

With video, each direction has [an estimator and queues](../../docs/design/congestion.md) as a link does (`trunk/scheduler/last_mile.rs`). It probes with the video itself, because padding would cost the caller money.

| | |
|---|---|
| audio, and signals | go at once |
| retransmissions | go next, if they can still arrive in time |
| video | takes what is left, and is paced once a limit is found. A frame that has waited 150 ms is dropped whole |
| parity | only while there is no limit |

Video and repair also stop while the network's queue seems over 100 ms long, so a stall puts little into a deep buffer.

### When it stops

All that is sent into a stopped link holds up fresh audio when it returns, so both ends send little (`trunk/session/stopped.rs`).

| an end sees | it sends |
|---|---|
| no acknowledgement for 200 ms | one bundle of audio every 80 ms, since only the way back may have stopped |
| fresh datagrams that leave 2,000 bytes unacknowledged for 200 ms | only probes. It holds the last 320 ms of audio until the way clears |

A link that often carries under 100 kbit/s is still [a few points worse](../decisions/failover/a-last-mile-that-stops.md) than with plain UDP.

### What the app is told

The [rate event](../../docs/use/clients.md#video-rates) gives the least of the reservation, what the overlay can carry, the party's uplink and the other party's downlink.
For a last mile that is 80% of the estimate, less audio, or 0 if not even 50 kbit/s fits.

The library drops what an app sends beyond that, in whole frames, and counts it in the over-rate event. Packets made within 5 ms are one frame.
An app that paces its packets gives them all the frame's time (`send_media_made_at`, or `meshline_send_media_aged` in C). As with UDP, success means only that a packet was taken.

### Whose fault is it?

A stall of the caller's own network makes its edge look dead, and a policer makes it look lossy. No move cures either, so a caller moves only on a second opinion (`caller/attachment/failure_detection.rs`).

| the caller sees | it moves when |
|---|---|
| silence | the standby reports that the edge is silent, or another relay answers a later probe than the edge has |
| loss | the standby or the edge itself reports it; or the caller sends no video; or after a second its uplink has no limit |
| silence from edge, standby and fallback | never: the fault is most likely its own |

A caller whose last mile has shown any trouble asks its standby to **watch** the edge, unless it has no loss and an RTT under 5 ms. That sibling is then [probed every 20 ms](#probing), once for all such callers.

### An edge that has lost the other relays

Such an edge still answers its callers, so it must tell them (`relay/isolation.rs`). When a trunk stays silent for 40 ms, it probes its siblings, and then the gateways of the two nearest sites.
A group is lost if none of it answers within its round trip and 150 ms.

| the relay has lost | its callers move to |
|---|---|
| its siblings, or takes over 100 ms to reach each | a sibling that is better off |
| its siblings and the other sites, or every gateway of its site | any relay that has not |
| nothing, but every link of its site is down | another site |

It may be the others that have failed, so a caller moves only to a relay that has answered it since.
Smaller cuts move nobody: a gateway that has lost a link hands its packets to another, and a relay that has lost one sibling sends by way of a third.

## Trunks

#### The fast path

While both ends send such datagrams, a session keeps its working state in one flat record (`session/fast_path`), as with TCP's header prediction. That only counts, measures and keeps copies.
It also takes bundles and bare acknowledgements, so a failure further on costs the last miles nothing extra.
Anything else folds it back into the session first: loss, a late acknowledgement, a muted caller, a signal, video, a new address or overload. So every rule below is written once.
It holds eight packets or 1 KB in flight, which is a round trip of about 100 ms.

### Handshake

Relays use Noise KK with the directory's keys, and exchange their [lane](../../docs/design/lanes.md) and base RTT. Callers use NK, and greet with their token.
An answer is only an offer until a datagram is sealed with its keys, so a replay disturbs nothing. No reply to an unproven address is longer than its request.

Hellos are answered at 4,000 a second, or 500 if they are never completed. Those turned away get a **cookie**, and go first when they repeat it.
`unknown` can be forged, so it counts only on a trunk that is also silent. An edge follows a caller to a new address once a token is echoed from there.

### The path

Every path must carry IP packets of 1,200 bytes (1,220 in IPv6). Relays start with datagrams of up to 1,400 bytes. A last mile starts at 1,172, and probes for more (RFC 8899).
When three long datagrams are lost and a shorter one arrives, the size falls to 1,172. What is too long goes as two halves, so a fall delays video by a round trip and loses nothing.

One of several parallel routes (ECMP) can die alone. So a silent trunk between relays tries seven other source ports in turn, and keeps the first that is acknowledged.

### Clocks

Every payload has an estimate of when it was sent, and of how much earlier that can have been. Each hop adds its error, as in NTP.
Relays schedule by the estimate. Whoever delivers a packet judges it by the earliest time.

Each datagram received gives an upper bound on the offset between two clocks, and each one acknowledged a lower bound. They hold behind any queue, widen by 100 ppm, and lie a round trip apart.
**One assumption narrows them:** a link's round trip that was once steady, its *base RTT*, had no queue in it and was equally long both ways.

| | |
|---|---|
| steady | for 300 ms and 12 datagrams, the way in averaged within 3 ms of its least delay, and lost at most 2% |
| a last mile | may be slower one way, so its whole round trip counts |
| a link that is slower one way | shows in the relays' wall clocks. If the bounds allow that those agree, a packet is at least as old as they say. If not, it has taken the whole round trip, less light's time for the way back |
| no base RTT yet | ages are overestimated, and the link is advertised as that much longer |

The receiving caller bounds its offset to the sender in the same way, and keeps it through failovers. [The journal](../decisions/one-hop/one-clock-filter.md) says what is not proved.

### Health

A trunk detects failure as BFD does, but from the acknowledgements of its own traffic. It probes only when idle or in doubt.

| | when |
|---|---|
| silent | an answer is overdue by the margin, **and** so many datagrams (3 to 16) are unanswered that measured loss can't explain it |
| lossy | over about 15% is lost, for five slots of 30 ms or more. Inside a site 3.4% is enough, in four slots of 10 ms, and one loss brings a probe every 2 ms |
| down | there is no session, or it has been silent for 2 s |

A trunk between relays that has lost over 2%, and then nothing for 5 s, is probed eight times a second. It forgets that loss after a long enough run without any.

The margin is 25 ms. It grows up to 130 with recent bursts of loss, and more under [overload](../../docs/design/overload.md). A machine that was itself late waits before it judges, and says that it is *behind*,
so that [the estimator](../../docs/design/congestion.md) does not take the delay for a queue. Relays acknowledge within 5 ms. Callers and edges take up to 24, to ride on audio, and a muted caller 200.

### Repair

A bundle is retransmitted while it can still meet its deadline. **Parity** is added only where that would leave over 0.03% lost, or over 0.25% within 100 ms of the deadline, and never below 0.25% loss.
It is a Reed–Solomon code over up to 32 bundles, gathered for 42 ms. Against bursts they are gathered for up to 140 ms, and interleaved.

| when | repair and probes may add, to the new bytes |
|---|---|
| usually | 55%, plus the trunk's own rate, but from 32 to 512 kbit/s |
| against bursts | 65%, plus the same |
| either end is overloaded | 10%, and no parity |

Probes are never refused, and retransmissions come before parity. `cargo run --release -p meshline-trunk --example trade_offs` repeats the measurements behind these rules.
