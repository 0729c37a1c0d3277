# One hop's rules in full

*Moved here from the manual at `6e0b1b14`, with the rare conditions that [trunks](../../docs/design/trunk.md), [the last mile](paths-and-hops-in-full.md#the-last-mile) and
[the protocol](../../docs/design/protocol.md) now leave out. The code decides where they differ.*

## Trunks

### Handshake

Relays use Noise KK with the directory's keys; callers use NK, with their token as the greeting. A relay's greeting
and reply are its [lane](../../docs/design/lanes.md), which must be one that the directory leads the other to expect, and the [base RTT](#clocks) that it knows between the two sites, if any. An edge's reply is the session's alias.
An answer is only an offer, which lapses in 5 s: nothing changes until a datagram is sealed with its keys,
so a replay disturbs nothing. When two relays dial
at once, the lower one's hello wins. No reply to an unproven address is longer than its request.

Hellos wait in an accept queue, and are answered at 4,000 a second, relays and callers in turn. Answers whose handshakes are never completed are rate-limited: after the
first few thousand, to 500 a second. While hellos are being turned away, their senders get a **cookie**, a keyed hash of the address, the session and the minute.
Hellos that repeat one go first; and among those, as among the rest, a network that has many waiting goes last. Nobody needs a cookie to get in.

`unknown` can be forged, so it counts only on a trunk that is also silent: then a relay dials again, and a caller
is told that the trunk is closed. A relay is always written to at its directory address. An edge follows a caller's
newest datagram to a new address, but until a token is echoed it sends there only that token, in no more bytes than it got.

### The path

**MTU** (RFC 8899; `path/mtu.rs`). Every path must carry IP packets of 1,200 bytes (1,220 in IPv6), and handshakes and acknowledgements always fit that.
Sockets set "don't fragment". A bundle or parity that is too long for the path goes as two **halves**, each sealed, in consecutive datagrams.
The first is acknowledged only once both have come, so retransmission and parity work as before. At most 64 halves wait in a session.

| | |
|---|---|
| at first | a trunk between relays sends up to 1,400 bytes; one between a caller and its edge up to 1,172 |
| it rises | when any longer datagram arrives. After splitting something, a trunk probes with 1,400, 1,352, 1,312 and 1,232 bytes of padding, a round trip apart; then it pauses, for 1 s at first and 64 s at most. A caller that sends video also probes its standby once, and the standby answers in kind |
| it falls to 1,172 | when three long datagrams are lost, a shorter one arrives after them, and none as long does. Where others are lost too it takes more than three |
| before that verdict | on a path that has lost nothing by chance lately, a retransmission is split anyway |
| the link's estimator | forgets those losses once that verdict has stood for 70 ms, and undoes a first cut that rests on them, unless delay has risen too. A policer can look the same, so only once in 10 s |

So a fall in mid-call loses nothing, and holds up video by one round trip of that hop. Beyond a round trip of about 150 ms, that is a gap of 200 ms.

**Source ports** (`path/ports.rs`). Routers choose among parallel routes by a hash of addresses and ports (ECMP), and one route can die alone. So a relay has seven
extra source ports (`spare_ports`), which only send. While a trunk between relays is silent, every other datagram leaves from the next of these, and the rest from the listening port.
The trunk keeps the port of the first of them to be acknowledged. Hellos and welcomes between relays take the same turns. Nothing extra is sent, and
all of it still goes to directory addresses. A caller's session keeps its port: its standby is another flow already.

### Clocks

Every payload comes with a `Timestamp`: an estimate of when it was sent, and how much earlier that can have been. Each hop adds its error, as in NTP's
root distance. Relays schedule by the estimate. Whoever delivers a packet judges it by the earliest time.

A `ClockFilter` holds bounds on the offset between two clocks, and widens them by 100 ppm. Each datagram that comes in gives an upper bound, and each one
that is acknowledged a lower bound. These hold behind any queue, and lie a round trip apart. The earliest time rests on the lower bound alone, so it counts a
queue on the way in fully. A queue on the way out costs only the drift since the last quick datagram: 6 ms a minute. A bound is dropped only if a new one contradicts it after all the drift that there can have been.

**One assumption narrows the bounds:** a link's round trip that was once steady had no queue in it, and was equally long both ways. That is the path's *base RTT*.
A last mile is not assumed to be alike both ways. Its base RTT serves only the estimate, and its whole round trip counts in the earliest time.
**Wall clocks check that assumption.** A relay's timestamps begin as its wall clock's. If a link's bounds allow an offset of zero, a packet is at least as old as that would make it, and the slower direction is advertised as longer.
A relay whose wall clock has been stepped since says so once a second, in a probe whose body is the byte 1 and the step in µs, modulo 2³². A packet is then as old as the clocks say now, or as they said when they first agreed, whichever is more.

| | |
|---|---|
| steady | for 300 ms and 12 datagrams, the way in averaged within 3 ms of its least delay, and lost at most 2% |
| never taken as the base | over 800 ms on a link, or over 60 ms on a last mile; and on a last mile, four times the jitter |
| a shorter round trip is seen | all the difference is attributed to one direction, until the shorter one is steady too |
| a longer one | is attributed to queueing. If it is steady on a link, the old bounds tell [how much each direction has grown](../bugs/packet-age/bug-silent-after-a-longer-route.md), and later samples are corrected by that. The base is forgotten when no round trip has come near it for a day |
| proven without being steady | the time that light takes through a straight fibre between the sites' positions |
| passed on | between relays in the handshake, for each pair of sites, with any growth that the latest route has shown, which holds only for the same round trip; by a caller to its next edge; and by an edge to a caller away from home, for the link between |

Until a link has a base RTT, it overestimates ages by the rest of its one-way delay. If that lasts, it is advertised as that much longer. A new link probes every 50 ms to get one, for 100 datagrams at most.
All of a relay's trunks to other sites that carry no call share a [budget](../experiments/a-thousand-relays.md) of 250 probes a second, whatever they are for.
A host that is late goes easy on those trunks, unless they carry calls' signals. Its *patience* is three times its longest stall of the last 2 to 5 s, and 450 ms at most:

| on such a trunk | waits for |
|---|---|
| suspicion, the verdict of silence and the retransmission timeout | the patience more. A rise in RTT by less is not taken for a longer path |
| a check that the relay has asked for, and the next probe | only the part of it above 150 ms |
| probes that only measure, after a burst of 100 | the patience, for all trunks together |
The receiving caller feeds the same filter with each packet's earliest time and its sender's clock. So a call needs its hops to be sure only once, and keeps that
offset through failovers and full queues. It adds 1 ms for what no hop can see. [The journal](../decisions/one-hop/one-clock-filter.md) says what is not proved.

### Health

A trunk detects liveness as BFD does, but from the acknowledgements of its own traffic (`session/liveness.rs`).

| | when |
|---|---|
| silent | an answer is overdue by the margin, **and** so many datagrams (3 to 16) are unanswered that measured loss can't explain it |
| lossy | over about 15% is lost, for five slots of 30 ms or more |
| down | there is no session, or it has been silent for 2 s |

The margin is 25 ms, and grows, up to 130, with the worst burst of loss of the last seconds; a single lost datagram
does not count. An answer that is only late widens it for a caller, but not between relays, where [a false alarm is cheap](../../docs/design/congestion.md#false-alarms). While
either end is [overloaded](../../docs/design/overload.md), it is 200 ms more. A machine that was itself
late waits before it judges. Relays acknowledge within 5 ms; callers and edges within 24, so that acknowledgements ride on
audio. A muted caller says that it *delays acks*, and may then take 200.

Probes are sent only when a trunk is idle or in doubt, or has too few datagrams unanswered to judge by. One end's probes
measure for both, and an edge sends none. The round trip rises only when it stays higher for 250 ms.

### Repair

A bundle is retransmitted, as often as need be, while it can still meet its deadline. **Parity** (forward error correction) is added only where that is not enough:
where retransmissions would leave over 0.03% lost, or over 0.25% within 100 ms of the deadline. Below 0.25% loss there is none.

Parity is a Reed–Solomon (Cauchy) code over up to 32 bundles of like length, gathered for 42 ms. When loss comes in bursts, bundles are
gathered for up to 140 ms and interleaved over several blocks. A block then gets 17 rows of parity for 32 bundles (three for four on a thin trunk).
Speech is bundled apart, and gets 18 for 21.

Repair and probes share a budget. Probes are never refused, and retransmissions come before parity:

| when | repair may use |
|---|---|
| ordinarily | 55% of the new bytes, plus an allowance: the trunk's own rate, but from 32 to 512 kbit/s |
| against bursts | 65%, plus the same |
| while either end is overloaded | 10%, and no parity |

Within that, repair gets only what the scheduler of its [link](../../docs/design/congestion.md) or [last mile](paths-and-hops-in-full.md#the-last-mile) has left for its class.

### Congestion

Each acknowledgement gives [the estimator](../../docs/design/congestion.md) a sample: the bytes sent and delivered, and the one-way delay above the least seen.

A machine that falls behind with its reading makes delay rise as a queue does, on every path to it. So one that has just missed a deadline by 8 ms,
or has left datagrams unread, says so in its acknowledgements (the top bit of `reordering`), and their times are left out.

The measurements behind these rules are in `journal/`; `cargo run --release -p meshline-trunk --example trade_offs` repeats them.

## The last mile

The measurements are in the journal: [rates](../decisions/failover/audio-first-on-the-last-mile.md), [stops](../decisions/failover/a-last-mile-that-stops.md), [bytes](../decisions/failover/short-headers.md) and [failures](../decisions/failover/a-witness-for-the-edge.md).

### Audio first

Each direction has [the estimator and the scheduler's queues](../../docs/design/congestion.md) that links use: the caller for its uplink, and the edge for
its downlink (`trunk/scheduler/last_mile.rs`, `trunk/session/pacing.rs`). A call without video needs neither.

| | |
|---|---|
| audio, and signals | go at once, and are charged to the shaper |
| retransmissions | go next, if they can still arrive in time |
| video | takes what is left. It is paced while the estimator has found a limit. A frame that has waited 150 ms is dropped whole |
| parity | only while there is no limit |

Video and repair also stop while the queue in the network seems over 100 ms long, by measured delay plus overdue acknowledgements.
This acts as a congestion window, so a stall or a sudden fall puts little into a deep buffer.
On a leg that has lately shown a queue of 4 ms, at most 60 ms of the video stream goes between two audio packets, so that a key frame can't keep
audio out of a link that has just narrowed. A leg that shows none delays nothing.
The edge passes on no second copy of a packet.

The estimator differs from a link's in two ways. It looks at the least delay of each 35 ms, because one call's delay rises and falls with every frame.
And it probes with the video itself, because padding would cost the caller money. So the rate rises only while the app uses a good part of it, or of the video that it is allowed.

### When it stops

All that is sent into a stopped link holds up fresh audio when it returns, so both ends send little (`trunk/session/stopped.rs`).

| an end sees | it sends |
|---|---|
| no acknowledgement for 200 ms. Only the return direction may have stopped | audio and acknowledgements in one bundle every 80 ms, which costs what plain UDP does |
| fresh datagrams that leave 2,000 bytes unacknowledged, the oldest for 200 ms | a probe every 80 ms. It holds the last 320 ms of audio, and sends that when the way clears |

The caller keeps its standby and fallback meanwhile, and probes them ever more slowly. An edge stops sending to a silent caller after 2 s,
or after 20 s if its uplink has ever shown a queue of 60 ms.

A link that often carries under 100 kbit/s is still [a few points worse](../decisions/failover/a-last-mile-that-stops.md) than with plain UDP.

### What the app is told

The [rate event](../../docs/use/clients.md#video-rates) gives the least of the reservation, what the overlay can carry, the party's uplink and the other party's downlink.
The last reaches it through the two edges. For a last mile the figure is 80% of the estimate, less audio.
It is 0 if not even 50 kbit/s fits. It is 50 kbit/s while over a third is lost at random, since only frames of one packet then arrive whole.

What an app sends beyond that is dropped by the library, in whole frames (`caller/frame_policer.rs`), and counted in the over-rate event.
Packets belong to one frame if they were made within 5 ms of its first. An app that paces its packets marks a frame by giving them all the time at which it was made
(`send_media_made_at`, or `meshline_send_media_aged` in C).
As with UDP, success means that a packet was taken, and not that it will arrive: one that is already too old is dropped like any other that expires on its way.

### Whose fault is it?

A stall of the caller's own network makes its edge look dead, and a policer makes it look lossy. No move cures either. So a caller moves
only on a second opinion (`caller/attachment/failure_detection.rs`, `edge/standby_watch.rs`).

| the caller sees | it moves when |
|---|---|
| silence | the standby reports that the edge is silent, or another relay answers a probe that was sent after all that the edge has answered |
| loss | the standby or the edge itself reports that the edge is lossy; or it sends no video; or a second has passed and its uplink has no limit |
| silence from edge, standby and fallback | never: the fault is most likely its own. It replays nothing, and after 300 ms dials on slowly |

If an edge that it has left answers again at once, the relays are short of processor time. For a minute the caller then tolerates silences of up to 75 ms.

A caller whose last mile has shown any jitter, loss or stall asks its standby to **watch** the edge. The standby then probes that sibling every 20 ms, unless
media flows between them anyway. All callers of that pair of relays share the probes. A relay knows that it is lossy itself when two of its trunks
are, to different siblings or sites. If all its trunks lead one way, most of its callers take the place of the second. While it says so, neither end takes loss for congestion.

### An edge that has lost the other relays

Such an edge still answers its callers, so it must tell them (`relay/isolation.rs`, `caller/attachment/isolation.rs`). When a trunk stays silent for 40 ms, a relay
probes its siblings, and then the gateways of the two nearest sites. A group is lost if none of it answers within its round trip and 150 ms.

| the relay has lost | its callers move to |
|---|---|
| its siblings, of which it has several | a sibling that has not |
| its siblings and the other sites; or its siblings, where it is not a gateway of every link | any relay that has not |
| every gateway of its site, where it is none itself | any relay that has not |
| nothing, but every link of its site is down | another site. A site's only link must be down for 450 ms. Then the party at that site moves. If it is the only link of both, party B does. The other follows after 600 ms, unless that one has arrived |
| nothing, but it takes over 100 ms to reach each sibling, and no trunk shows that they are the cause | a sibling that is quicker |

It may be the others that have failed, so a caller moves only to a relay that has answered it since. A sibling that has only just come back must answer for 200 ms. Standbys report too, so that nobody returns too soon.
Smaller cuts move nobody. A gateway that has lost a link hands its packets to another, and a relay that has lost one sibling sends by way of a third.

A relay may also grow slow towards its callers alone. A caller avoids one whose round trip is 150 ms more than that of a relay which should be no nearer, as it avoids a lossy one.

### Bytes

A packet of 100 bytes of audio takes 173 on the last mile. With probes and ticket renewals, 40 kbit/s take just under 70 each way; as plain UDP they take 51.

| IP and UDP | [the trunk's short header](../../docs/design/trunk.md#the-short-header), and its tag | the parties' sequence number and stamp, and their tag |
|---|---|---|
| 28 | 9 + 16 | 4 + 16 |

A leg that loses or reorders datagrams needs full acknowledgements, which are 10 bytes longer.

### An idle party

| | probes to the edge, standby and fallback, every | datagrams a second, at most |
|---|---|---|
| ringing | 1.6 s, 8 s, 10 s | 2 |
| muted | 180 ms, 2 s, 10 s | 8 |

A muted party's acknowledgements wait up to 200 ms to ride on its probes, unless they have loss or a queue to report.

## Signals

### Between relays

The relays' own messages, *signals*, travel in packets (`forward/src/signal.rs`). Any may be lost, repeated or overtaken, so each states
a whole fact and is repeated. It names its author's [lane](../../docs/design/lanes.md), unless that has only one.

| signal | from, to | says |
|---|---|---|
| `LegState`, `Seek`, `Introduce` | edge to edge, or by a rendezvous point | where a party is, how its call stands, and its video rate; a joint increase, and its answer; an increase that needs the link of a party that is away, and its answer |
| `ReservationRequest`, `Answer`, `Withdraw` | edge and site leader | bandwidth for one call, granted for 3 s |
| `Refresh` | edge to site leader, each second | all of the edge's reservations there; they time out after 4.5 s. Refreshes are numbered, and name the legs that have come and gone |
| `Tight` | site leader to its site, each second and at once | which ledgers are over half full. A link from the site to itself means that the leader has a rival, and may not know them all |
| `Incumbent` | site leader to its site, ten times a second while it stands in for one that is dead or just back | it goes on leading |
| `Unfit` | a relay to its site, ten times a second while it is so | it has just started beside working siblings, or has lost gateways that still work, so another should lead |
| `Heeded` | in answer to either | it goes along with that. Until every sibling that answers has said so, the others are sent neither |
| `Crowded` | site leader to its site, twice a second while it is so | admitted calls lack capacity here |
| `Warm` | to a sibling that has restarted | the site has been serving callers all along |
| `Audit`: `Leading`, `Rival` | a site leader that misses a sibling, by way of a far gateway | the site has two leaders, and which of each one's ledgers are over half full |
| `Audit`: `Overbooked`, `Holdings`, `Revoke` | site leader and edges | what each edge's callers have of a ledger that is over its capacity, and which legs must give way |
| `Audit`: `Missing`, `Found` | edge to standby and far edge, as best effort | a caller is silent here; it has another edge |
| `SignedLsa`, `Outdated` | site leader to site leader | a site's signed link-state advertisement (LSA), and its sequence number |
| `Audit`: `Resumed`, `Released`, `Restarted` | edge and the edge that wrote a ticket | a leg has come with that ticket; less is kept for it than the ticket says; that edge has restarted since |
| `Audit`: `Lowered`, `Forgotten` | edge to siblings | a leg has hung up or lowered its rate, or has more again under the same date; a leg has come with a ticket from before this edge restarted |
| `Audit`: `Ended` | edge to a caller's other edges | the holder of a token whose issuer was removed has hung up, with a goodbye |
| `Audit`: `Clock` | edge to siblings, every 5 s | the time by the clock that dates its tickets |
| `Readings`, `Look`, `Limit` | gateway and site leader | what a gateway measures, and what a narrow link is known to carry |
| `Deltas`, `Digest`, `Lsa` | inside a site | changes to the table, and its repair |
| `UnknownToken`, `Vouch` | between a caller's edges | whether a token whose issuer has been removed is in an admitted call. A page's edge also sends `Vouch` to each candidate that offers itself |
| `Leaving` | to trunk peers | the author is draining, or is a gateway of a large site that has lost its siblings |
| `StruckOff` | to a trunk peer | the author's directory no longer lists it. Its trunk is kept for 2 s, so that its callers can leave |
| `Directory` | to a trunk peer, as best effort | a message of [the directory's spread](../../docs/operate/directory.md#how-it-spreads) |
| `Lease`; `Voters` | to a trunk peer; routed between voters | subscriptions and grants of [the lease](../../docs/operate/directory.md#after-a-pause-or-a-cut); polls and votes |
| `Load` | a busy relay to its siblings and the gateways that choose among them; if those are over 24, only across links that are in use | its load, and what is reserved for its own callers |
| `Mail`, `MailReply` | edge and store proxy | a caller's requests to its mailbox, and the replies. With `is_own`, a page fetches its own fragments |
| `Ice`: `Floor`, `Missed`, `Unheard` | a WebRTC party's edge, its standby and their witness | which packets the standby may take from a silent edge |
| `Ice`: `Moved` | a WebRTC party's edge to its first successors | the party's new address, the SSRCs of its streams, and the users that it has shown |
| `Ice`: `Absent` | a WebRTC party's edge to its successors | the party may have left its address, and the SSRCs by which to know it there |
| `LegEnded` | an edge of `61ee3f41` to two relays | a leg's last [stretch](../../docs/operate/records.md#stretches), which the first of them logs |
