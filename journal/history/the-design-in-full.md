# The design, with its finer rules

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/design/architecture.md) short, and the manual decides where the two differ.
[Paths and hops](paths-and-hops-in-full.md) and [takeovers](takeovers-in-full.md) have entries of their own.

## Architecture

    caller ─ edge ─ gateway ══ gateway ─ gateway ══ gateway ─ edge ─ caller
       ╰─ standby edge    ╚══ backup path, bandwidth reserved ══╝

A caller sends its media to a nearby relay, its *edge*. The edge writes a path of sites on each packet, and *gateways* carry
it over the links between them, to the other party's edge. Those are roles: every relay is the same program, and keeps
on disk only the [directory](../../docs/operate/directory.md), calls' records, and notes of which calls go on. A fleet with no cell keeps its mailbox at its first relay, and a cell's proxies keep a mark of how far it has come. In small sites, and [on wide links](../../docs/design/routing.md#placement), all are gateways, so a call touches just two relays.
See the [glossary](../../docs/design/glossary.md).

Three choices explain most of the rest:

- **Source routing.** The packet carries its path. Transit relays hold no state for a call, so any sibling can replace a dead one.
- **Backup bandwidth is reserved at admission.** A failure moves calls onto capacity that is already theirs.
- **End-to-end checks.** An edge's state dies with it, so the receiver itself drops packets that are duplicated, late or from another call.

### The layers

    crates/
      core/          the protocols, with no I/O: time and datagrams in; datagrams, events and a deadline out
        wire         identifiers, units, packet formats, tokens
        trunk        one hop: handshake, encryption, retransmission, FEC, liveness, rate estimation, scheduling
        routing      link state, path computation, reservation tables
        directory    the signed directory: its spread, its voters and its leases
        floating     floating addresses: the lease on each, and its heir's copy of the clients
        rtp          a stock client's packets: protocol, audio or video, age, duplicates
        party        what an edge keeps of such a client: its media record, last mile and state
        record       a call's record, merged from what its edges log
        forward      a relay's forwarding plane: neighbours, links, the switch, overload
        edge         a relay's callers: admission, reservations, failover
        leader       a site's link state and reservations
        relay        the server: wires those three together
        caller       the client: attachment, failover, media checks, call control
        ice, turn    access for stock WebRTC clients
        sidecar      a media server's parties
      runtime/       sockets, threads, clocks and disks around the core
        net          a lane's input and output: sockets and AF_XDP; frames and routes for floating addresses
        daemon       the relay's process: lanes, configuration, admin API
        mailbox      durable storage of control messages, on redb or etcd
        sdk, ffi     the client library, for Rust and for C
        connect      a call as local UDP ports and lines of JSON
        dashboard    the fleet's web page
        sidecar-daemon  the sidecar's process
        minter       the minting service
        plan         which of the expected calls would fit
        cli          the `meshline` program, one file for each command
      testing/
        skip         reports a test that this machine can't run
        scenario     the file format for a world, its calls and its faults
        check        the judge: from callers' records to a report
        emulation    the emulated network, calls and faults, shared by the next two
        sim, lab     run a scenario in virtual time, or on real processes
        attack       hostile relays and callers
        bench        calls for each core, and failures at peak load or of a big relay
    clients/js/      the client for web pages
    tests/
      outside/       black-box checks of the promises, and trials with real browsers
      rig/           fleets and parties as processes, for the findings' cases
      formats/       samples of what released programs store and send
      fuzz/          fuzz targets and their corpus

Imports go one way, and a test checks that: `wire` is at the bottom, then `trunk`, `routing` and `directory`, the rest of the core, the runtime,
the test rigs, and `cli`. `forward` never sees `edge` or `leader`, and those two only exchange signals. `scenario` and `check` know nothing of relays or callers.
In these pages a name such as `edge/contact.rs` stands for `crates/core/edge/src/contact.rs`.

The daemon runs one `Relay` for each [lane](../../docs/design/lanes.md), and they need no locks.
Forwarding a packet allocates nothing, unless it has to wait for a full link or relay, or to be replayed.

### Inside a relay

A packet goes one way:

    a trunk receives it → its flow gives it a header, if it is a party's → the switch chooses the next hop → the scheduler queues it → a trunk sends it

The edge writes one flat *flow* for each party, whether it uses the library, ICE or TURN: its route, policer and meters (`forward/flow`). A [stock party](../../docs/design/stock-parties.md) also has a *media record*, which dates and filters its packets. A usual packet reads only those, and none of the control that writes them.
The switch has no state of its own. Shared state is split into parts (`forward/parts.rs`), and each role borrows only those that it needs.
No role calls the switch: each queues its signals (the relays' own messages) in `out`, and they are sent when it returns.

| part | holds | changed by |
|---|---|---|
| `view` | the directory, link state and paths | the site leader |
| `neighbours` | the trunks, and each neighbour's health | the trunks' events; the edge, for client sessions |
| `links` | each link's gateways, health and available bandwidth | the trunks' events, the switch |
| `flows`, `webrtc` | each party's flow, and the ICE agent | the edge, the switch |
| `load` | the relay's load, and what it sheds under CPU overload | the relay's tick, the edge |

### A call begins

1. The app's backend mints two credentials. Each holds a signed token, the call's secret, and some edges to try.
2. Each caller completes a handshake with an edge and a standby, and attaches to the edge (`caller/attachment`).
3. The two edges find each other at a *rendezvous point*, a relay in each party's home site that is picked by
   rendezvous hashing of the call. After that they talk directly (`edge/contact.rs`). An entry there may outlive its party, so a call is
   admitted only once the other edge itself has spoken.
4. Party A's edge computes a primary path and a disjoint backup over the site graph ([routing](../../docs/design/routing.md)). It sends a reservation
   request, for both directions, to the *site leader* of each site on them (`routing/reservation_table`). If one is denied it tries
   the next best route, and when none is left the call is refused (`edge/admission.rs`).
5. Each caller gets a ticket, with which any edge can resume the call. Each edge writes the path, the
   backup and the far party's edge and standby on every packet. No relay between them knows of the call.

Reservations are soft state, as in RSVP: edges refresh them every second, and otherwise they time out.

A call can raise and lower the video rate of each direction, up to its token's limit (`edge/rate.rs`). An increase is admitted as a new call is,
on another route if need be, and a refusal changes nothing. The edge always tells its caller how much video it may send, and why.

Some rules matter only when capacity is short:

- A call is admitted without a backup only if every other path is down, too slow, congested though almost idle, or through a site whose leader has not answered for 3 s.
- Just after a failure, calls that lost their reservations get capacity before new ones (`leader/priority.rs`), and before other calls' backups.
- A leader grants only what is [surely free](../../docs/design/routing.md#what-is-surely-free).
- A call may be admitted onto a path whose failure is not yet known. So for its first 1.5 s its media is also copied onto the backup
  (`edge/startup_copies.rs`). On thin links that is only its audio, and on a long path its first frames. In a surge only the first few calls at each edge get these copies.
- A relay's *load* is the greatest of three shares: reserved bandwidth, bandwidth in use and CPU time (`forward/load/mod.rs`).
  At 1 it takes no new call. A site leader counts its site's relays together, so edges redirect new callers to siblings with less load
  (`edge/balance.rs`), and transit packets are spread by weighted round robin over the remaining capacity (`forward/links/round_robin.rs`).
- If failures leave an edge with more than it can carry, it limits its most recent callers to the minimum video rate.
- At a full link or relay audio goes first, then admitted video, and then the extra traffic of a failover ([congestion](../../docs/design/congestion.md)).

### Something fails

Failures are detected in one way: an acknowledgement is overdue on a *trunk*, the session between two neighbours
(`trunk/session/liveness.rs`). This is liveness detection as in BFD, with the media serving as hellos. Whoever detects a failure
repairs it locally and at once (fast reroute). Link state tells the other sites later, and no repair waits for it.

| what fails | who notices | what they do | where |
|---|---|---|---|
| a packet | the hop's sender | retransmits it if there is time, and sends parity (FEC) if there isn't | `trunk/session/retransmit.rs`, `trunk/repair` |
| a relay in the same site | whoever sends to it | uses a sibling, and replays what was not acknowledged | `forward/reroute.rs` |
| a far gateway, or the link | the near gateway, which can't yet tell which | sends to a sibling *and* round the link, until one is answered | `forward/links`, `forward/switch/detour.rs` |
| a far gateway over a long hop | the same, but only after the hop's long RTT | nothing more: each call's packets alternate between two far gateways (a *braid*), so half still arrive meanwhile | `forward/links` |
| nothing: a host stalls | its neighbours, to whom it looks dead | repair as above, but the link is not advertised as down for 120 ms. Copies queue behind admitted media, so they can't overfill a link | `trunk/scheduler` |
| nothing: a caller's own network stalls or slows | the caller and its edge | send audio first, and tell the app how much video fits. The caller [stays where it is](paths-and-hops-in-full.md#the-last-mile) | `trunk/scheduler/last_mile.rs`, `caller/attachment/failure_detection.rs` |
| an edge | its caller, confirmed by the standby; the last gateway | the caller [attaches to its standby](takeovers-in-full.md#taking-over-an-edges-callers) with its ticket, and sends again what was not acknowledged; the gateway delivers to the standby | `caller/attachment`, `forward/switch/forward.rs` |
| a [WebRTC party's](../../docs/use/webrtc.md) edge, or its site | the standby; a relay at the next site | sends to the party, which follows; then attaches for it, with the ticket that the edge had sent | `ice/election`, [`relay/site_watch`](takeovers-in-full.md#a-dark-site) |
| a whole site | its callers; the gateways that face it | callers attach at their [fallback relay](../../docs/design/routing.md#a-dark-site), where they already have a session, and gateways deliver there. An edge may advise another site, if the call would be late from that one | `caller/attachment`, `forward/switch/detour.rs`, `edge/fallback_site.rs` |
| a link whose RTT is too long for that to go unheard | the same | nothing more: the call's audio is always copied onto its backup. Every other packet is enough where the replay will be in time. Video is copied too [if every path has such a link](../../docs/design/routing.md#video-on-a-long-link) | `edge/failover.rs`, `edge/video_copies.rs` |
| a link, when every other path is too slow | the sender's edge | takes the slow path, and copies audio and minimum-rate video onto the path that broke | `edge/failover.rs` |
| a link's capacity | its gateways, from [rising delay or heavy loss](../../docs/design/congestion.md) | shape to the rate that gets through, and advertise the share of calls that must leave; each edge knows from a call's hash whether it is among them | `trunk/estimator`, `routing/shedding.rs` |
| the same, with no other path | the same | those calls' senders are told the minimum video rate; if audio itself does not fit, every stream loses alike | `trunk/scheduler` |
| a relay runs out of CPU | the relay, from how long its input waits | [tells its senders](../../docs/design/overload.md), who repair less and wait longer. It sheds video, and then its newest calls | `forward/load/cpu_overload`, `trunk/session/overload.rs` |
| a site leader | its site's other relays | after 400 ms the next in rank takes over. Until the edges have refreshed their reservations, it grants only capacity that is sure to be free | `leader` |

When the sender's edge learns that a link has failed, it moves its calls to their reserved backups, and requests new
backups (`edge/failover.rs`). Calls return to a restored link gradually. They wait longer if the link has flapped,
or if they themselves have been moved before. A relay that returns is a last resort for five seconds.

### Link state

    trunks ─ readings ─▶ site leader's survey ─ signed LSA ─▶ other site leaders ─ deltas ─▶ every relay's table

Gateways measure each link from the media that crosses it. Their site leader merges the readings into one link-state
advertisement (LSA), and every relay holds the LSAs of all sites. Idle trunks are probed, within [a fixed budget](paths-and-hops-in-full.md#probing) for each relay. A link is down only
when none of its gateways can cross it. An LSA is four bytes a link and fits one datagram. It goes
straight to each other site leader over the overlay, so nothing is flooded, and a relay's death is seen only
in its site and on its trunks. [Scale](../../docs/test/scale.md) has what all this costs.

### Where the promises are kept

| promise | kept by |
|---|---|
| media again within 1 s | local repair, above |
| at most once, never from another call, never late | the receiving caller (`caller/delivery.rs`): a key that relays never see, an anti-replay window of sequence numbers, and the offset between the two callers' clocks, bounded hop by hop |
| control exactly once, in order | the callers' sequence numbers and cursors, and the mailbox ([control](../../docs/use/control.md), [mailbox](../../docs/operate/mailbox.md)) |
| refuse rather than degrade | the site leaders' reservation tables, the edges' policing, and each relay's load (`forward/load/mod.rs`) |

## The wire protocol

Everything is UDP, in datagrams of at most 1,400 bytes. There are three layers, each blind to the one inside it.

    datagram   one hop: encrypted, numbered, acknowledged, repaired      crates/core/trunk
      payload     its age, and either a packet (relay to relay) or a kind byte (caller and edge)
        sealed     audio, video or control, under the call's own key      crates/core/caller

A payload's [age](../../docs/design/trunk.md#clocks) is rewritten at each hop. Media also bears two bytes of its sender's clock under the seal, and a settled audio call sends only 14 bits of its sequence number (`caller/seal.rs`).

### Between caller and edge

The handshake carries the caller's token, a JWT signed with EdDSA:

| claim | meaning |
|---|---|
| `call` | the app's name for the call; its identifier is the first 8 bytes of the name's SHA-256 |
| `party` | `a` or `b` |
| `video_kbps` | the most video that this party may send, as payload; 0 for audio only. The two parties' may differ |
| `exp` | from when it starts no call. An admitted call may go on for a day after it |
| `home`, `peer_home` | the parties' home sites, by number |
| `cell` | the store that holds the call's control messages, if any |
| `since` | when the call's first token was minted. A token that is minted again keeps it. **The mailbox needs it** to [keep mail](../../docs/operate/mailbox.md#retention), and acknowledges none without it |
| `first_exp` | the `exp` of the call's first tokens. A token that is minted again keeps it. A day later the mailbox [no longer vouches](../../docs/operate/mailbox.md#retention) for the call. Without it, five minutes after `since` |
| `deadline_ms` | optional: [400 to 1500](../../docs/use/clients.md#slow-last-miles) |
| `one_file` | `true` if the directory says so of that `cell`. Only apps of `61ee3f41` read it, and then do not wait for the mailbox |
| `pages` | `true` if both parties use `clients/js`, which takes no other token but one of `84367a9`. The library refuses it |
| `edges` | the relays that the credential names, each as 256 times its site plus its number |
| `aud` | the directory's `audience`; absent if that has none |
| `sub` | optional: the app's name for the user, by which the operator can deny them |

A caller that has [measured another site to be nearer](../../docs/use/networks.md#which-site) adds a zero byte and that site's number, which then counts as its home.
One that has a voucher puts a byte of 1 and those 16 bytes before its token, once no relay has answered for 2.5 s, or this one has found the token expired. One that has none then shows 16 zeros. A relay takes a removed issuer's token for expired only in such a hello, unless the issuer is denied.

Names that start with `meshline-turn/` are [the fleet's own](../../docs/use/turn.md#how-two-allocations-become-a-call). No
token is good for them.

A new call is taken only by the relays in its token's `edges`, and by the eight running relays that rank highest for it at its home site, and the first eight at each of that site's
neighbours. Any other answers `Elsewhere`, or carries a call that has a ticket in the protection classes. A ticket admits by itself
for five minutes, with its reservation for the first 72 s unless its edge has released that, and is renewed every ten seconds.

Then each payload is a kind byte and either sealed bytes or a message (`wire::access`).

| caller says | edge answers |
|---|---|
| `Attach`: epoch, standby, ticket, whether it has hung up (and, if it has a voucher, whether with a goodbye), the video rate that it wants, its round trip to its home site, what it has received, and whether its last edge failed | `Status`: waiting, admitted (ticket, path, backup; the video that is reserved, what may be sent now and why, and the request that this answers; whether the call is late from here, or the way to the standby is narrow), or refused (why, when to retry) |
| `StandBy`, `Leave` | `NoRoom`, if `StandBy` asks for [room to move here](takeovers-in-full.md#who-else-may-come) and there is none |
| | `Joined`, if the call waits and the token has under ten minutes left: a proof that the caller shows in the place of a ticket, to [wait at another edge](../../docs/use/control.md#hanging-up) |
| `Forward` shows a ticket to its [fallback relay](../../docs/design/routing.md#a-dark-site), which then forwards its audio for 0.5 s | |
| `Watch` names its edge to a standby at the same site | `Failing`: that edge, or this relay itself, is silent or lossy ([the last mile](paths-and-hops-in-full.md#whose-fault-is-it)) |
| | `Isolated`: this relay has lost its siblings, or every way to the other party, or its whole site has; or it has them back ([the last mile](paths-and-hops-in-full.md#an-edge-that-has-lost-the-other-relays)) |
| | `StayAway`: the caller's home site has no place for it, or has one now. It is repeated, and lapses after 3 s |
| | `GoHome`: this site is short of capacity, so the caller should go home as soon as a relay there works. It is repeated, and lapses after 3 s |
| `Mail`: put or fetch. The edge stamps a record's put with [its token's holder](../../docs/use/control.md#void-tokens) | `Mail`: the store's replies |
| | `Prefer` names a sibling with less load, which the caller moves to and keeps as its first choice |
| | `FallbackSite` names the site to prefer while home is dark, if from the present choice the other party is too far |
| `CheckPort`, `CheckKey`, `CheckEdges` repeat what an edge has told it of changes in the fleet | `Resized`, `Rekeyed`, `Edges` give a relay's present port or key, or the relays that a new credential would name, or running ones in their place. They also come unasked |
| `Introduce`, to each relay that it connects to: how long this incarnation has run | `Rivals`: when its party's other incarnations started, and were last heard |
| | `Vouched`, after its issuer's removal: a voucher, with which any relay takes this token for five minutes |
| | `Away` gives the round trip of the link to the caller's home, if that is another site |
| | `Elsewhere` when draining or removed from the directory, after which it starts no call for that caller; `Detached` if it is sent media without being the edge |

### Between relays

The relays' own messages, *signals*, travel in packets (`forward/src/signal.rs`). Any may be lost, repeated or overtaken, so each states
a whole fact and is repeated. It names its author's [lane](../../docs/design/lanes.md), unless that has only one.

| between | about | signals |
|---|---|---|
| a call's edges | where a party is, and how its call stands | `LegState`, `Seek`, `Introduce`, `UnknownToken`, `Vouch`, `Ice`, `Note` |
| edges and site leaders | reservations: granted for 3 s, refreshed each second, and lapsed after 4.5 | `ReservationRequest`, `Answer`, `Withdraw`, `Refresh`, `Audit` |
| site leaders; a site's relays | link state, and who leads | `SignedLsa`, `Outdated`; `Local` |
| trunk peers; voters | load, draining, [the directory](../../docs/operate/directory.md) and its lease | `Load`, `Leaving`, `StruckOff`, `Directory`, `Lease`; `Voters` |
| edge and store proxy | a caller's mailbox | `Mail`, `MailReply` |
| TURN servers | ICE's checks, invitations to a call, and claims to its reservation (`turn/src/overlay/post.rs`) | `Turn` |

## Lanes

A *lane* is the part of a relay that runs on one core: a thread, a UDP port, and its own `Relay` state machine. The [directory](../../docs/operate/configuration.md#the-directory) gives each relay's number of lanes. No media passes between them.

    london/0, 2 lanes    |      0      |      1      |
    new-york/1, 3 lanes  |   0    |    1    |   2    |   trunks: 0–0, 0–1, 1–1, 1–2
                         0 ----- a call's key ---- 65,535

**A call's hash picks its lane at each hop** (`wire/lane.rs`). A lane keeps a trunk to each of a neighbour's lanes whose range of keys overlaps its own. The neighbour is as healthy as the worst of those trunks.

Every lane forwards, repairs and serves callers, and shares a link's rate as [a gateway of its own](../../docs/design/congestion.md). The first also has link state, site leadership, reservations and the directory, and does most idle probing. The others sleep while they have no media.
Through queues (`relay/lanes.rs`) lanes pass each other signals, link state, news of a silent neighbour, and how much of the relay's rate each uses.

### Input and output

A lane reads and sends in batches (`runtime/net`). While busy, it lets input gather for 0.5 to 1.4 ms, or [up to 5](../decisions/speed/a-slower-beat-on-a-crowded-host.md) if it has to wait for its core. It uses a UDP socket, with GRO and GSO. It uses no GSO on a route whose device computes no checksums, where [Linux can spoil them](../bugs/congestion/bug-runs-of-datagrams-had-bad-checksums.md). With `device = "eth0"` in its configuration it uses **AF_XDP** as well, which [is cheaper](../../docs/test/performance.md#whole-calls-beside-coturn).

| | with AF_XDP |
|---|---|
| needs | Linux 5.9, an Ethernet driver with native XDP that no other program uses, and `CAP_BPF`, `CAP_NET_ADMIN`, `CAP_NET_RAW` and `CAP_IPC_LOCK`. Otherwise the relay says why, and does not start |
| systemd | add those to `CapabilityBoundingSet` and `AmbientCapabilities`, and set `RestrictAddressFamilies=AF_XDP` and `SystemCallFilter=bpf` |
| memory | about 45 MB a lane, and more above 16 queues. Every lane has a ring on every queue, so no steering rules are needed |
| **bypasses** | the host's firewall, `tc`, IPsec and `tcpdump` |
| still by socket | fragments, VLAN tags, bonds' input, other devices, TURN; output by multipath or policy routes, to unresolved neighbours, or where the source address is ambiguous |
| in `/metrics` | `meshline_socket_received_by_xdp_total`, and `sent_by_xdp` |

It uses copy mode, and has been run only over veth. [The journal](../decisions/speed/af-xdp.md) has the reasons.

### TURN

Each lane has a *worker* of the [TURN server](../../docs/use/turn.md), which it runs in its own turn (`daemon/turn`). A fixed hash of a client's address picks the worker, and the call's name picks the lane.
If those are the same, as always with one lane, a packet meets no queue. Otherwise it goes to the other lane in a batch. Connections of TCP and TLS are read and written by one more thread.

A worker's time is its lane's, so admission counts it, and its backlog is shed like any other. A flood from strangers counts as neither, and nor do the checks of a refused call.
Allocate requests by UDP wait for the end of the reading, get 1 ms in each turn, and do not count as load.

### Limits

- A [stock WebRTC client](../../docs/use/webrtc.md) can't be told the new port, and nor can a party with an older credential. To them that relay is gone. A WebRTC call ends if all its edges change.
- **Give a relay no more lanes than its calls need.** A trunk with few calls [notices loss and congestion later](../decisions/speed/a-lane-count-for-each-relay.md#what-it-costs).
- Keep the relays of one site alike. Callers are spread evenly over them, and the site reserves as if all had the rate of its slowest.
- A site's reservation requests are all answered by one core, the first lane of its leader.

## Floating addresses

A stock client knows one address for its server, so its call ends when that address goes silent. A *floating address* is one that a sibling takes over, with the state of every client that uses it.
The client notices only a short gap. This page has the protocol, which is in `core/floating`.

    client ── router ──┬── holder ── records ──▶ heir
                       ╰┄┄ after a failure ┄┄┄┄┄┄┄╯

| word | meaning |
|---|---|
| holder | the relay that serves the address |
| heir | the sibling that has a copy of the holder's records, and would take over |
| term | one relay's time as the holder |
| claim | asking the routers to send the address here: a gratuitous ARP, a neighbour advertisement, or the operator's hook |
| record | the [state](../../docs/design/stock-parties.md#the-partys-state) of one allocation or one party of ICE |
| shard | a lane or a TURN worker. Each writes the records of its own clients |

The directory lists up to three relays for each address, in order. Trunks and the library's callers keep the hosts' own addresses.

### The lease

The routers are the only arbiter, so a site of two relays needs no witness. Every 10 ms the holder and the heir each send a *probe* to the address through every router.
A probe that comes back shows that this router sent the address here.

| to | a relay needs |
|---|---|
| get the lease | its probes back from **every** router for 40 ms, in which no claim of its own takes effect |
| keep it | a probe back from **any** router. The lease ends 40 ms after that probe left |

While one relay gets the lease, no other's probe comes back, so the old lease has ended. Routers that disagree leave the address with its holder. IPv4's and IPv6's routers count alike, so both families move together.
Each datagram to a client carries the lease's end as its expiry, which the host keeps to even if the process is paused.

A relay also sends a *loop* to its own address, like BFD's echo. That tells a router that is silent from one that sends the address elsewhere.
A silent router may still serve another relay, even one that this relay's directory lacks. So only the relay with the *title* may get the lease without it.
The last relay to have had the lease has the title, until it claims the address after a lapse. It passes the title to an heir whose probes came back before its own lease ended.

| while a router is down | |
|---|---|
| the holder pauses | it goes on afterwards. Its heir claims nothing |
| the holder is drained | the title passes. If the two relays' probes miss each other by 40 ms, the address waits for the router |
| the holder dies, or the site starts | the address waits for the router |

### A takeover

| ms | |
|---|---|
| 0 | The holder dies, pauses or is cut off |
| 40 to 50 | The heir has had no report of a live lease. It claims the address |
| +1 | Its probe comes back. It begins a term, resumes each call with its ticket and a later epoch, and forwards what clients send. It keeps what comes for them, and fills the next heir |
| +40 | It has the lease, and sends to clients |

A drain is the same, but the holder asks for the claim, and serves until its heir has begun. An address goes back in that way once an earlier relay in its list has been fit for 10 s, and the heir for 2. A holder that [sheds calls](../../docs/design/overload.md) does not wait for that.

A holder whose lease has run out goes on with its clients if the address comes back with no claim, or if its heir says that it has not served. Otherwise its records may be old, and it drops them.

### Records

The holder sends its heir all the records and then each change, as one acknowledged stream. **A client's request is answered only when the heir has its effect.** A usual packet changes no record.

| if | then |
|---|---|
| the heir is silent for 150 ms | the holder gives it notice. If it is still silent at 400 ms, the holder answers alone, and fills another if there is one |
| the heir takes 1 s over a write | it is dismissed |
| the heir was away for those 400 ms, so could have missed a notice | its copy may be old, so it does not take over with it |
| nobody serves the address, and nobody has a whole copy | after 2 to 4 s a relay begins with no records. Those calls have ended |

If a new holder has no other sibling free, the former holder is its heir from the start, and keeps its own records as the copy. If that relay is dead, requests wait 400 ms.
A relay that is drained or stopping is no heir, so in a site of two the other then serves alone. A new holder checks each record against its directory, so a denied user does not come back. A relay whose directory may be old is no heir.

A TURN nonce is made from the fleet secret and the address, so an heir can check one that the former holder gave for an Allocate.

Every datagram is encrypted for one relay, with a key from the two relays' keys in the directory. Reports echo each other's times, so a replay changes nothing.

### No packet twice

Gateways replay what a failed relay has not acknowledged, so the heir gets packets that the old holder may have sent. Each call has a *floor*, which is about the least age of its packets, and is in its record.
A holder sends a packet only if that reached its floor before the *horizon*, which is 15 ms after its last probe left. A later one waits for the next probe, for up to 400 ms.
So the heir drops only the packets that reached their floor until 15 ms after its claim. A takeover loses 45 to 65 ms of packets, and a lease that runs out and comes back loses none.

If the move took over 250 ms, the heir can't be sure of the floors. It then drops all that was sent before that time.

### Admission

An address moves whole, so a relay keeps room for the most that it would inherit from one sibling. With two addresses for each relay and different heirs, that is half a relay's stock clients.

### What it assumes

- All the relays of a site list the same routers, and clients come through no other.
- A claim takes effect before its hook exits. One that comes later is still safe, unless it and a sibling's claim move the address away and back within 40 ms, or a router is silent.
- If two relays reach one router, they reach each other through it. Where a filter breaks that, and a move takes over 250 ms, the heir may lack the latest records. It still sends no packet twice.

### Tests

`core/floating/tests/histories` runs a site through seeded faults that overlap: deaths, pauses, cuts each way, filters, lost records, slow hooks, and routers that are down or ignore claims.
Its judge looks for two holders, a repeated packet, a denied client that is back and a confirmed one that is lost, and every address must then settle. It also runs with each rule left out, and must catch that.
In the simulator, `floating_addresses = 2` in a scenario's `[world]` gives each relay two.
