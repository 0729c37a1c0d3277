# Routing and congestion, with every rare condition

These sections were in [routing](../../docs/design/routing.md) and [congestion](../../docs/design/congestion.md) until `6e0b1b14`, and describe that commit.

## Price

Every link has a price, which is 1 unless the directory says otherwise. `price_ms` under `[policy]` is the latency worth taking to save a video call
one unit of it. So video takes another hop only where the direct link is much slower, lossy, or too long to protect. At 0 price is ignored.

![The main number against cost](../../docs/design/price.svg)

| `price_ms` | cost of a byte of media | usable, of the calls hit | unusable / hit | worst stretch p50 / p99, ms |
|---|---|---|---|---|
| 0 | 2.31 | 98.99% | 66 / 6548 | 1.3 / 44 |
| 16 | 1.86 | 98.54% | 87 / 5976 | 1.2 / 44 |
| 36 | 1.70 | 98.93% | 58 / 5415 | 1.2 / 54 |
| 48 | 1.64 | 98.85% | 61 / 5287 | 1.1 / 54 |

These are ten seeds of a world of twenty sites, with 400 calls and 18 failures, on measured round trips, simulated at `cba746e` (`scripts/plot-price`).
The shares differ by less than chance, and **none reaches the aim of 99%**. Most unusable calls are video on a hop of over 70 ms that is cut in one direction.
That world cuts mostly busy links, so it understates one cost: at 48, about 9 video calls in 100 cross a hop so long that any cut of it freezes
the picture for over 200 ms, against 2 before there was a price (computed). Where that matters more than bytes, lower the setting.
[The journal](../decisions/failover/bytes-between-sites.md) says where the bytes go.

## The site's leader

It is the highest-ranked relay that has not been silent for 400 ms. Media avoids a silent relay at once; only new calls and link state wait for its successor.
The successor says that it stays, until the relay that outranks it has been back for 5 s. A leader that has lost the gateways of a link, though the far site has not, stands aside (`leader/fitness.rs`).
A new call does without a transit site whose leader has not answered for 3 s.

It publishes its site's LSA at each change, and when nothing changes every second, or about every 25 ms for each site if that is longer. After a burst of four, LSAs are 2 ms apart for each site.
While the news does not stop, that gap backs off to the quiet one (`leader/throttle.rs`), since late hosts would otherwise keep each other late.
A leader whose own host has lately stalled for over 50 ms waits longer between LSAs, the more so the more sites there are. Its siblings ask less often for what they have missed.

It answers every reservation request that involves its site, and a hub's failure or return makes hundreds of thousands of calls ask for new
routes. Each edge therefore keeps a window of such requests (`edge/request_window.rs`). The initial windows of all edges add up to 8,000.
A window grows by a quarter in each round trip, and its growth is halved by any answer that waited 15 ms at a leader. Calls that a failure has left with no reservation go first, and
may have four times the initial window, since new calls are held back for them. No media waits for any of this.

## What is surely free

Admitted calls resume with their tickets and ask nobody. So a leader must allow for calls that it can't see.

| when | rule | where |
|---|---|---|
| a whole site has just started | no new call for 4.5 s after it begins to serve, while its callers come back. It is not ready until then | `leader/mod.rs` |
| a party is silent | its reservation is kept for 74 s, unless it is found at another edge, or has hung up at one. An older ticket resumes the call without one | `edge/absence.rs` |
| a ticket is older than a hang-up or a lower rate | the edge that wrote it says what it still keeps. If that is less, the call resumes without a reservation | `edge/succession.rs` |
| a caller has left home | its edge keeps its share of the home site's relays, which ranks as a backup. A browser loses it when no relay at home has heard it for 20 s since that site came back | `edge/place_at_home.rs` |
| a party has left home, or a failure has left a leg with no reservation | the leg claims its old path. New calls must fit beside the claims, and admitted ones need not. A claim ends 20 s after the way has opened, if the leg has a reservation elsewhere | `edge/way_back.rs` |
| a call began away from home, or has lost its place there | its edge asks the home's leader, as for a new call. The caller stays away until that is granted twice in a row, unless its edge fails, its media is late, or the path to its edge queues or loses | `edge/place_at_home.rs` |
| a site is split, and has two leaders | they learn of each other through another site, or by their lists. Each grants up to half of a ledger, and none of one that the other has half filled. A successor does not trust what either says is free | `leader/rivals.rs` |
| a link is known to carry less than it should | primaries must fit in its gateways' estimate, and no call moves by choice onto a link under suspicion | `leader/priority.rs` |
| a call fails over to its backup | the leaders hear within 100 ms, since other backups share that bandwidth | `edge/failover.rs` |

**Pre-emption.** If a link's primaries exceed its capacity all the same, its leader asks the edges what their callers really use, and revokes the
reservations of the calls that were admitted last (`leader/preemption.rs`). Such a call looks for another route. If there is none it keeps its audio and minimum
video, below all admitted media, until there is. Backups that have not fitted for 2 s are revoked in the same way, also if it is loss that has lowered a link's capacity. For primaries, an edge names only parties that have used it in the last 600 ms,
so one that has moved is not counted twice. For backups it names silent parties too, and theirs go first.

**Requests that come together** can each be granted one direction and denied the other. So before a call or an increase is refused, a request that was granted
in part is made once more, to one leader after another in a fixed order (`edge/admission.rs`).

## A dark site

    caller ─ edge, standby (dark)   ✗══ gateway ══ far edge
       ╰──── fallback relay ◀══════════════╯

- **Where.** A site's `neighbours` are ranked by latency and by capacity: one behind a narrow link, or with few relays, counts as farther away.
  Calls are spread by hash over those within 8 ms of the best, so that no one link has to carry them all (`wire/fallback.rs`).
- **The caller** keeps an idle session at its *fallback relay*, and moves there when edge and standby are both silent but the fallback answers.
- **The gateways** work out the same relay from the directory. A packet that finds a second link to its site silent is copied there,
  so media and replays arrive before the far edge has heard of the move.
- **Advice.** If the other party is too far from there, the edge names a better site. A new call goes there before it is admitted.
- **Capacity** on the link from the caller's home to the fallback site is requested on arrival (`edge/remote_access.rs`).
- **Going home.** If admitted calls lack capacity at the fallback site, its edges send these callers home as soon as that site is back and not lossy. A call asks first for the path that it had.

| readiness costs (computed) | each caller | at 3 million calls |
|---|---|---|
| sessions | a third, beside edge and standby | 6 million more: 700 a relay |
| handshakes | one more, once it is admitted | 34,000 a second: 4 a relay |
| probes | one and its answer each 10 s: about 130 bit/s | 1.2 million datagrams a second, against 534 million of media |

Relays send each other nothing more for it.

## The estimator

It starts at the configured capacity, and never exceeds it (`trunk/estimator`). It assumes nothing about the link's queue.

| step | rule |
|---|---|
| detect | A cumulative sum over 8 ms intervals, of rises in delay and of loss beyond 30% (6% on a link that is already limited). No interval can add more than a part, so a step in delay, a late host or one burst of loss is never enough |
| cut | The estimate falls to the rate that was being delivered, as in GCC and BBR |
| drain and test | The link is sent half of that for at least 80 ms, or a fifth for as long as feedback shows a deep queue. If delay and loss do not respond, this was not congestion, and the cut is undone |
| probe | The rate grows along a cubic curve (RFC 9438), and the gateways pad up to it. No call is used as a probe. If the estimate is too low even for the audio, the flat start of the curve is skipped |
| lift | The limit is forgotten when the link has carried 1.15 times what its calls need, those that left included |

What a machine delays or loses while it is short of processor time, at either end, is left out of the feedback.
When a link's capacity halves, the cut comes 40 to 80 ms after the first feedback can, behind a queue of 5 ms, one of 2 s, or a policer.

## The brake

A link that is sent five times its rate, behind a queue of seconds, returns feedback too slowly for the estimator. Where there is no quick way round, its gateways
therefore act on earlier signs (`forward/links/brake.rs`). Each trunk watches the delay of every datagram, in both directions (`trunk/measure/deep_queue.rs`).
Three rises of 15 ms in quick succession, towards a queue of over 200 ms, are an *overflow*. A stall or a longer path is only one rise. A gateway tells its siblings of an overflow.

| when | a gateway |
|---|---|
| acknowledgements are 25 ms later than usual, and not only one far gateway's | keeps video, its repair and padding in the scheduler. It lets them go when nothing is late any more, when the delay has levelled off for 60 ms, or after 300 ms of silence. If the link has grown longer, video that can now only be late is dropped |
| the link overflows | also limits audio, to half of what the link kept up with. It sends no replays, and no copies to callers by the same link, and does not report the link down |
| the queue is over 150 ms | sends a twentieth, and has all video cut to the minimum. A trunk sends a bare acknowledgement or probe every 80 ms at most |
| under 250 ms of its bytes are left in the queue | sends audio again, at half of the rate at which they leave it |
| something sent since is acknowledged, or after 3 s | ends the brake. The link was never idle while its queue drained, so what it delivered meanwhile becomes the estimate. A queue of under 120 ms does not take a first estimate below what the audio needs |

On a thin link, each trunk's probes take a twelfth of its share at most. If that allows fewer than 40 a second, its bare acknowledgements are as rare, though never delayed by over 200 ms.
A limited link of under 2.4 Mbit/s that loses packets is sent them one at a time, since its buffer may be smaller than a bundle.

## Load shedding

A limited link advertises a threshold, and each call compares it with its own hash bucket, a number from 0 to 99 (`routing/shedding.rs`). So only the excess moves, and nobody has to
count or coordinate the calls. The threshold is chosen by the bytes in each band of buckets, so it is right for ten calls as for ten thousand.

1. The gateway sends the calls under the threshold round the link at once, and replays round it what the link has not acknowledged.
2. When the cut has passed its test, the threshold is published, and those calls' edges move them to their backups.
3. A call with no other path stays, and its sender is told the minimum video rate.
4. The threshold falls as probes prove more capacity, and the calls come back.

The receiver has a circuit breaker (RFC 8083; `caller/circuit_breaker.rs`) for shortages that no relay can see. If under 70% of the video arrives for 270 ms
while audio flows, it asks the sender for the minimum rate, for 1 s at first and 8 s at most. On a long path it waits up to 200 ms more, since a failover breaks video for a round trip.
If its audio is over 300 ms old there is no time for that: it asks after 180 ms, and cuts its own video too.
A path of over 375 ms carries only minimum video. The edge says so if it knows the path's delay; and a receiver whose audio is that old asks at once, and cuts its own video for a second.

## False alarms

A late host looks like a dead one, so a false alarm between relays must be cheap (`forward/reroute.rs`). New packets avoid a silent neighbour at once, which costs nothing.
Replays and detours wait until the silence has outlasted that neighbour's false alarms of the last few seconds, 70 ms at most, and they travel in the protection classes.
If the silent trunk was queueing, its replay goes round the link or not at all.

