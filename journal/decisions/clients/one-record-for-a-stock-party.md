# One record for a stock party

Code: `core/party`, `ice/carrier.rs`, `ice/session/terms.rs`, `ice/table.rs`. [The design](../../../docs/design/stock-parties.md) says what it is. What it replaced is at `6a4c57e6`.

## The problem

Every WebRTC packet ran a session of 44 fields and 114 methods: consent, newcomers, the election, dating, copies, rate and shaper. Its address was looked up three times. TURN had its own samples of the RTT and its own list of challenges.
A party's state reached its successor in seven kinds of message, and no type said what that state was.

A profile had put Meshline's own code at 3,470 of an audio packet's 6,520 ns, flat, because each packet decided everything again. Four pieces of work each needed this cut first: a fast path, floating addresses, cheap takeovers, and moves between sites.
So the code was moved by itself, with no change of behaviour and no work on speed.

## How a packet knows that it is usual

| option | result |
|---|---|
| A cache beside the session: one packet takes the whole way, and what was decided holds for up to 200 ms | A tester's trial. It made audio 1.19 times cheaper and video 1.12. But it skipped the lease, the meters and the shaper. Its first form left gaps of 320 ms at a crash, because an entry outlived the route that it had learnt. Each rule would be written twice |
| Control voids the record wherever it changes something that matters | Not built. The session is changed in ten files, and one forgotten call would be a wrong answer |
| **To borrow a session mutably voids its terms** | Chosen. The table has one way to lend a session, and it clears the terms. `Agent::with` writes them again. A packet gets a `Carrier`, which has the record and the paths, and can't reach the rest |

An unusual packet calls the same `Carrier::date` and `Carrier::judge`, with control's steps between them. So each rule is written once, and a void record costs only time.

In a run of 10 s with 40 calls, set-up included, 97% of the packets from a party and 96% of those for it met no control.

## One lookup

A batch is looked up before it is read, in order to prefetch. An echo early in the batch can give an address to another session, so that result could not simply be kept.
`ice::Source` now carries the table's count of such changes, and is looked up again only if that has moved. The overload gate uses it too.

## Where the record lives

The first plan was for the `Flow` to own it. It stays in the agent's slot, for two reasons. A candidate has a record before it has a flow, and keeps it after a refusal. And control reads it all the time, for the party's streams and at each echo, so every call into the agent would have had to lend it the flow table.
The two know each other's slots. A fast path that wants one stretch of memory can copy the route into `Terms`.

## That nothing changed

| check | result |
|---|---|
| A digest of the time, the address and the bytes of each datagram in the relay's stories, and of each message to a client in TURN's. That is 49 million, and covers ICE on TCP, which the simulator lacks | the same in 760 of 761 digests. The other test draws its input afresh at each run |
| Eight worlds of 90 WebRTC calls, with video, radios, misplaced callers and 13 faults, in sites of two and of three | reports, records and verdicts are the same, byte for byte |
| 24 seeds of the sweep with WebRTC | the same |
| Instructions, by callgrind, for the run of 40 calls: 69,521 packets, in the tests' profile | 4,771.7 million before, and 4,758.5 after |

The digest was a patch of ten lines to the stories' two worlds, and was not kept. A session has grown by its terms, which is about one cache line. Time was not measured.

## One last mile

`party::LastMile` is what was ICE's. TURN first moved its samples there, with the same digests. A second commit deleted its own list of open challenges, and its own RTTs without the uplink's waits.
That could change behaviour in two ways: a new pair now inherits those waits, and a wait is limited by the least RTT when it is used and not when it is noted. No message changed in TURN's stories, the random ones of `ages.rs` included. On 40 paired seeds of the sweep with TURN, from 8,200,000, every figure was the same.

The differences that the design lists were left. Each is a rule that one side lacks, and to add rules for ages has caused more bugs than it has mended. Most of TURN's file is about how to ask a client that ignores challenges, which ICE never has to do.

## The party's state

A tester's trial of floating addresses had copied 450 bytes for ICE, five times in two minutes, and six real stacks outlived their relay on that. It kept one signed check and replayed it at the heir.
`party::State` has the fields instead, since a check costs each path a copy and says nothing of the users that a party has shown before. A page with video and a signed ufrag takes 539 bytes. The first guess was under 512.

Two things would have changed it with each packet. The classifier lists streams by their last use, so they are sorted. The present RTT moves with each echo, so it has the least.

**Nothing sends it or adopts it yet,** so only that trial shows that such fields are enough. To adopt it safely needs the heir's lease.

## What to hook into

| work | where |
|---|---|
| A fast path | `Table::carry` is the one entrance. `Terms` is the place for the route, the lease's end and the best path: today `Carrier::right` asks `Custody`, and `Paths::best` chooses, for each packet. Whatever is added must be voided when the flow or the lease changes, as it is now when the session does. Only `media`, `paths` and `alarm` need prefetching. A party whose NAT has rebound stays unsettled while its old path is listed, and data channels always go through control |
| TURN on the lanes | A pair's classifier, handshake and `handed` are the record's first fields under other names. `MediaRecord` knows nothing of ICE, but takes only DTLS and SRTP: see `classify` |
| Floating addresses | Send `Agent::state` when it differs from the last one. Add `Proof::Turn`, and a pair's far address to `Carried`; a pair does not keep its ticket yet. An allocation already holds a `Grants`, whose expiries are by its own clock. The lease is asked in `Carrier::right`, and `Floor` is only kept where that needs one, in a site of three or more. `Shared::sender` gives each datagram its expiry |
| Cheap takeovers | A standby already has a `MediaRecord`. It allocates its `Downlink` at the first packet (`downlink_in`), and frees it in `drop_idle_downlink`. `Session::settle` says what a takeover must reach. `State` can replace `Sighting`, `Moved`, `Streams`, `Floor` and `Password` |
| Moves between sites | Each candidate has a `LastMile` for the party, and `least` is the figure to compare. `Terms::link` is all that a packet knows of being away |
| Any new signal | `forward/signal/delivery.rs` does not compile until it has a lane and a class. Before, it silently got the first lane and the highest priority |
