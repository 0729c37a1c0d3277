# Overload and takeovers, with their finer rules

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/design/overload.md) short, and the manual decides where the two differ.

## Overload

A [lane](../../docs/design/lanes.md) can have more work than CPU time: after a pause, on a host that loses cores, or in a [takeover](#taking-over-an-edges-callers).
Every answer to that makes less work (`forward/load/cpu_overload`).

Usually it is enough that the lane says that it is *overloaded*. It and its callers then put three packets of audio in each datagram.
That saves over 40% of their cost. It delays audio by about 40 ms, and loses none.

### The steps

A lane's *backlog* is how long its input waits to be read. The least wait in each 20 ms counts, as in CoDel.
A lane that is behind empties its socket into a queue of 32 MB, so that it, and not the kernel, chooses what to drop.

| the backlog | the lane |
|---|---|
| is 10 ms and outlasts two turns or one long one, or the socket overflows | is overloaded, for 300 ms. It drops unread what has waited 300 ms |
| is over 20 ms | tells at once all callers that have yet to hear of it |
| is over 60 ms | defers handshakes |
| is over 90 ms | reads [guests'](#who-else-may-come) datagrams after all others, unless they call one of its own |
| is over 90 ms, and grows | limits more and more calls to the minimum video rate, and then drops their video, until the backlog is 60 ms |
| is over 130 ms, with all video dropped | *suspends* guests, and then the calls that came last, but keeps a tenth. It tells them at once |

A suspended call keeps its sessions, reservations and control messages. Its media is dropped before it is decrypted.
Calls in transit are shed by their hash. The site's LSA then says so, and they take another path if they have one (`leader/transit.rs`).
Calls come back when the backlog is gone. A lane that sheds anything refuses new calls.

When many callers have just failed over to a lane, only they are suspended, and only from 220 ms. If they are from another site, its own calls keep their video too.

### What senders do

| | when an end is overloaded |
|---|---|
| parity | none |
| retransmissions and probes | a tenth of the trunk's new bytes |
| the verdict of silence | 200 ms later. For its own overload a relay adds only twice its backlog |
| loss towards that end | is not counted against the trunk or its link |
| a suspended caller | sends no media until it is told the opposite, and probes every 450 ms. It [moves](#who-else-may-come) at once if it can |
| a WebRTC party | can't be told, and can't bundle. Its edge sends no heartbeats, and its standby stops [covering for its edge](../decisions/admission/bundling-under-overload.md#webrtc-lending) |

Callers and relays of `61ee3f41` read the flag only as "behind", and don't bundle.

### Watching it

| metric, with the label `lane` | |
|---|---|
| `meshline_lane_busy_ratio` | the share of its time that it works, apart from handshakes, and with the kernel's receiving on its core |
| `meshline_lane_input_wait_seconds` | how long its input waits |
| `meshline_lane_overflows_total` | datagrams that its socket dropped |
| `meshline_lane_overloaded` | 1 while it says so |
| `meshline_lane_suspended_ratio` | the share of its calls that are suspended |

`meshline_relay_overloaded_total` and `meshline_relay_unread_total` count what it drops after and before decrypting, and `meshline_relay_put_off_total` guests' datagrams that waited.
See [the measurements](../decisions/admission/overload-makes-less-work.md).

## Taking over an edge's callers

When an edge dies, its callers all move to their standbys. Each must be heard again within 200 ms, and the standby's own calls must not notice.
So a takeover does little work, and relays keep time for one.

For a wired caller with an RTT of 20 ms:

| ms after the death | what happens |
|---|---|
| 35 | an acknowledgement is overdue, so the caller probes its standby |
| 55 | a standby with 256 sessions or more has told it, unasked, that the edge is silent. Its answer to the probe could be late |
| 60 | it sends the standby its ticket, the audio that was not acknowledged, and the newest video |
| 70 | the standby opens the ticket, tells the other party's edge, and forwards. If it is busy, it says that it is [overloaded](../../docs/design/overload.md) |
| 100 | the caller replays its older video |
| once no input waits, or after 400 | the standby reviews the leg's route and limits, and sends a new ticket (`forward/load/chores.rs`) |

A relay also [keeps memory mapped](../decisions/speed/a-takeover-on-warm-memory.md) for the takeover: 8 KiB for each party that it may inherit, or 32 MiB a lane while a sibling is busy.

### WebRTC parties

A [WebRTC party](../../docs/use/webrtc.md) replays nothing, so it loses about 70 ms of what it sent. Its standby takes it over, and its other candidates must be told (`ice/election/succession.rs`).

| the standby | |
|---|---|
| at its verdict | bids for all such parties, before any other work |
| when a party answers | opens its ticket, tells the other party's edge, and forwards |
| once no input waits, or after 400 ms | sends each other candidate one lead, with the new ticket |
| every 50 ms while it is behind, for up to 5 s | tells each sibling that it is *catching up*, and asks it for a [waiver](../decisions/admission/bundling-under-overload.md#webrtc-lending) |

That one message stands for all the leads that it owes. For 150 ms after each, a sibling:

- does not take its turn as a later successor, and hands the standby any packet for those parties
- does not take the standby for failed, though its acknowledgements are late
- sends its offers only to the standby, and repeats them slowly

So no party is taken twice because its standby is busy. If the standby dies too, the messages stop, and the next successor takes over under an epoch above any that the standby can have used.
A party that its standby can't reach waits until that has caught up. A relay of `6a4c57e6` ignores the message, and takes its turn after 150 ms. [The journal](../decisions/admission/catching-up-after-a-takeover.md) has the trials.

### How many calls a lane admits

Each lane measures the share of its time for which it is busy, with [the kernel's receiving](../decisions/admission/counting-the-kernels-receiving.md) on its core. It refuses new calls if a failure would take that above 90% (`policy.most_busy`):

    busy + 1.2 × the work that it would inherit ≤ 90%

| relays at the site | it would inherit | it refuses at |
|---|---|---|
| 2 | all of its sibling's work | 44% busy |
| 3 | half | 59% |
| 6 and more | a fifth of its own, since a sixth of a site may fail at once | 74% |
| 1 | the same, or for guests two fifths of its library callers' audio calls | 62 to 74% |
| 1, beside another such site | also [the audio of the WebRTC guests](../decisions/admission/time-for-a-lone-neighbour.md) that it stands by for, up to as much as its own work | 44% at the least, with only WebRTC calls |

The factor of 1.2 leaves time to catch up. Siblings with more packets count for more. A core's speed varies, so `busy` is the lower quartile of four seconds.
Each reading is scaled by the packets admitted since, so a surge stops at the limit (`forward/load/processor.rs`). A full gateway has new calls sent another way.
Callers count as sending at least 85% of the packets that they have reserved, even while muted or with cameras off. So reserve video only when it is wanted.
A relay that is losing packets is full at half of its bandwidth, and keeps the rest for repair.

### Who else may come

| a caller that | is |
|---|---|
| fails over from a sibling | always taken |
| fails over from another site: a *guest* | taken while the lane would be under 90% busy with its audio bundled and its video at the minimum. It gets its full video while that leaves the lane under 85%. Otherwise its session is closed, and it tries other relays. A call's two parties are taken together |
| would go back to a relay that has returned | told `NoRoom` above 85% busy. It asks first, and again every 2 to 4 s |
| has been suspended | taken by a sibling or a nearer site, unless that is overloaded too. With no sibling it leaves home as a guest |
| would leave a lossy edge for another site | asked about too, but does not wait for the answer |

So a full site has time for all of an equally full neighbour's audio calls. With video it may have time for only some.
WebRTC guests can't bundle, and most are suspended, so they [go to another neighbour](#a-dark-site) if that has time. The journal has the reasons for [the limit](../decisions/admission/admitting-against-the-burst.md) and for [guests](../decisions/admission/own-calls-before-guests.md).

## A stock party at its edge

A *stock party* is a client of [ICE](../../docs/use/webrtc.md) or [TURN](../../docs/use/turn.md) that has none of Meshline's code. Its edge must do for it what the library would: tell its audio from its video,
date its packets, drop copies, and keep it to its rate. The crate `core/party` has that state. `core/ice` and `core/turn` have the *control*: credentials, addresses, admission and failover.

    a datagram → one lookup → the media record → the flow → the switch
                     anything unusual → control → rewrites the record's terms

### The media record

| part | holds | where |
|---|---|---|
| terms | what control has decided: the party's flow, deadline and limit, and whether it has a reservation here | `party/terms.rs` |
| from the party | its streams, their dating, a window of copies, its rate and its shaper | `party/record/from_party.rs` |
| to the party | a window of copies, the order of video, and the floor of the edge's lease | `party/record/to_party.rs` |
| last mile, for each address | open challenges, and the RTTs of their echoes | `party/last_mile.rs` |
| flow, as for any party | route, policer and meters | `forward/flow` |

The record and the flow know each other's slots, so neither is looked up. Each keeps the fields of one direction together, so a packet fetches only [those that it needs](../decisions/speed/a-record-that-is-cheap-to-fetch.md).
A lane's batch passes all the records first, and then the switch (`relay/input.rs`).

A party is *settled* while it is admitted, this relay is its edge, and it is not changing address. Its record then has terms, and its usual packets meet nothing else (`ice/carrier.rs`).
The record gives each a verdict: it passes, waits for the shaper, or is dropped as a copy or as over its rate. It calls control only to report a repeated packet or a new rate.

These go through control, which then uses the same record:

| packet | control decides |
|---|---|
| STUN | whether a check is signed, or an echo answers a challenge |
| DTLS, or a stream that is new or has jumped | whether it is the party's own, or from the next owner of its address |
| any, from an address that is in doubt | the same |
| any, at a relay that is not the party's edge | whether to take the party over, or to hand the packet on |
| the first for the party after 500 ms | whether another relay may have become its edge |

**Terms are never out of date.** The session table voids them whenever it lends a session to be changed, and control writes them again when it has finished (`ice/table.rs`).

### What TURN shares

TURN's media is served [on the lanes](../../docs/design/lanes.md#turn), but does not pass the media record. It shares the last mile, the follower of its rate, the shaper and the rules of `core/rtp`. The two still differ here:

| | ICE | TURN |
|---|---|---|
| an RTT is measured by | challenges, which every party answers | challenges, its peer's checks or a nonce, whichever the client answers (`turn/overlay/last_mile.rs`) |
| a last mile is kept for each | address | pair. A new pair inherits the latest |
| a stall of the party's host | adds up to 50 ms to an age | is not allowed for |
| an echo that has overtaken packets | leaves them their wait | ends it, unless the queue fell by over 100 ms |
| media passes the shaper | always | only while the edge allows less video than is sent |
| copies are dropped | at both edges | at the receiver's server |

### The party's state

`party::State` is all that another relay would need to carry a party on. It encodes in under 600 bytes, and a usual packet does not change it.

| | |
|---|---|
| address | where the party is sent its packets, and the least RTT |
| proof | its credential, the users that it has shown, and how to sign a challenge for it |
| for each call | the ticket, the epoch, the streams, and the least age of its packets |
| by TURN | its lifetime, permissions and channels, and what each pair knows of its far end |

On a [floating address](../../docs/design/floating-addresses.md) it is copied to the heir. Elsewhere a standby learns of a party from its edge's [leads](../../docs/use/webrtc.md#how-it-works).

## A WebRTC party between sites

A [stock WebRTC party](../../docs/use/webrtc.md) sends to whichever candidate last sent it data. So relays choose its site for it, as the library does for itself.
Its credential names up to four candidates at the site that the backend guessed, two at the next, and one at a third.

### Its home

Each candidate's offer to the edge has its RTT to the party. A site that is quicker than the edge's by 5 ms becomes the party's *home* (`ice/election/home.rs`).
The party is then *away*, like one whose site has failed. Its last mile is reserved and shaped on the link between the two sites, until it has moved home. Its successors at other sites are ranked by their RTTs.

A party whose home is the third site has no standby there, so it hears its edge's death as it would a dark site.

### Moving by choice

| a party moves | to |
|---|---|
| when it is away | a relay at its home that has heard it for a second. If its call is late where it is, it goes at once |
| when its edge is [drained](../../docs/design/routing.md#drains), or gets SIGTERM | any successor. After 2 s a stopping relay hands it over, room or not |
| when its edge has more callers than bandwidth, and has cut its video | any successor |

The edge asks its successors for room, one every 100 ms: siblings first, and then other sites (`ice/election/moves.rs`). One that has the bandwidth and the CPU time keeps both for the call, and says so (`edge/moves.rs`).
The edge then hands the party over, with the other party if that has the same edge and home. It carries their media until they have gone, so nothing is lost.
Another site is asked only if the call would be usable from there, and its links are under 60% full.

### A dark site

One relay of a site watches each other site for all its siblings: the first gateway of their link (`relay/site_watch`). It probes one trunk every 20 ms, or less often on a long link.
These are the times for a next site 10 ms away and back, and a last mile of 30 ms:

| ms after the death | what happens |
|---|---|
| 30 | nothing has been heard. The watcher probes every trunk to that site and two other neighbours, and sends a ping round the link |
| 60 | only those neighbours have answered. It tells its siblings, and each party's first successor sends it a packet and a challenge |
| 100 | the echo comes, and the successor takes over |
| 130 | media flows again, or 30 ms later if another edge must be told |

| no verdict is given | because |
|---|---|
| if the ping comes back | only the link has failed |
| if no neighbour answers | the watcher itself is cut off |
| while the link is congested | that loses probes, but shows that the site is alive |
| for 140 ms, if the site has one gateway | its host may have stalled |
| for 60 to 140 ms, if it has one relay | the same, by the stalls that it has lately shown |
| for 300 ms, if the link has a queue or no trunk works | pings are then the only evidence |

The directory spreads a site's calls over its nearest neighbours. A relay that is 90% full says so in its offers, and its share goes to the credential's other site if that is at most 40 ms farther (`ice/election/fallback.rs`).

With no way round, a cut of one way looks like a dark site, and the successors' packets draw the parties away. Their edge's next packet draws them back. If a call falls silent both ways, its edge sends one for that purpose. The successors tell it when to look.

A relay whose watcher does not answer, or is shown to be wrong, watches by itself for 20 s.

A new party's first check is answered only once it has also checked a candidate at another site, which takes 50 to 200 ms (`ice/session/first_answer.rs`). So a call has a successor there when it connects.

The journal has the options and figures for [moves](../decisions/clients/moving-a-browser-between-sites.md) and for [the detector](../decisions/failover/one-watcher-for-each-site.md).
