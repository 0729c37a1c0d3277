# A steady packet by ICE: runs, a record in one piece, and calm reviews

Code: `rtp/age/run.rs`, `party/record/mod.rs`, `wire/few.rs`, `ice/{addresses,alarms}.rs`, `ice/election/calm.rs`. It follows
[a record that is cheap to fetch](a-record-that-is-cheap-to-fetch.md), which had declined a cache of decisions.

## The problem

Our code took [3,140 of a packet's 6,800 ns](../../experiments/where-a-packets-time-goes.md), and the largest part of it was the stock party's: the crates `ice`, `party` and `rtp`.
This is an edge under `meshline bench relay webrtc --media mixed --calls 600 --io sockets`, from 68,000 samples. Each is counted for the innermost line of ours, with inlining undone.

| | % of the core |
|---|---|
| the kernel | 56.6 |
| `ice`, `party` and `rtp` | 16.4 |
| of that, stalled on a prefetch hint | 4.6 |
| of that, the lookup by address, and the tables of slots | 2.5 |
| of that, hashing whole packets for the filter of copies | 0.8 |
| their heap of alarms, and parsing STUN | 0.9 |
| all our other code, the cipher and copies | 26.1 |

Callgrind gave those crates 2,313 instructions for a packet at an edge, in and out. In a warm loop that is about 200 ns, and here it was 1,250. **So they waited for memory far more than they decided.**

## How it was measured

Instructions are Callgrind's, for `packet_cost webrtc-mixed 100 2`. Times are from paired runs (`--against`), with a profile of each of the two edges.
The machine was 32 EPYC cores at a load of 100, whose builds shared the last cache with the relays. So a miss cost about twice what it does on a quiet host. Each paired figure is one or two runs, and they repeat within about 1%.

## What each step gained

Each row includes those above it. The time is that of the three crates, as a share of what they took in the unchanged relay beside it.

| step | their instructions | their time | calls for a core, against the unchanged relay |
|---|---|---|---|
| before | 2,313 | 1 | 1 |
| runs, and the record in one piece | 1,443 | 0.97, unpaired | **1.00** |
| lookups, and the first page of each party found for a whole batch | | 0.82 | 1.02 |
| lengths first, about 15 lines in each direction, and calm reviews | | 0.61 | 1.13, with the trunks' gains |
| both pages found, and challenges in the path | 1,466 | 0.57; audio 0.58 | 1.15; audio 1.08, both with the trunks' gains |

So the three crates take about 0.6 of their time, which by itself is 1.07 times the calls. **The aim was a half.**
Finding pages for a batch gives 1.02 by itself, in one build that could turn it off. It gave nothing while it read only one of a session's two pages.
The timers and reviews fell from 190 instructions a packet to 86. Calm reviews, the challenges and the index of leases were not timed apart.

**Runs.** A stream that is in order, on a known clock, from a client that echoes needs only one of dating's rules: the sum of its waits. The stream says once until when that is so, and which steps of the timestamps it allows.
Its packets then change 112 bytes, by the same two functions that the stream uses. The first packet that does not fit, the end of a period of measurement, or an echo gives the stream the whole run as one step.
`run_tests.rs` gives 1,000 random histories to an uplink with runs and to one without, and compares every answer. It fails if a run forgets even the waits that the measure of gain is owed. TURN gets runs too.

**The record in one piece.** A packet followed pointers to five more objects in each direction. Its streams, its only path, its open challenges and its downlink now lie in its session, and each part begins with what a usual packet needs.
The last mile works out its delays at each echo. A packet of SRTP is known by its first and last 16 bytes, since its tag covers the rest. TURN carries any format, and still hashes all of it.

**Calm reviews.** A full review says when the next ones will do no more than send a heartbeat, and anything that borrows the session voids that. An echo of a settled party no longer passes through control.
That guard names the review's conditions a second time. So in a debug build every other session has its full review all the same, and must do just what the guard foresaw. Every story and simulated world checks it.

**Lookups.** An entry of the index by address has 12 bytes and not 40. Reviews wait in a queue and not in a heap. In a site of two, every packet had searched the directory for a witness that it would not find.

## What it costs

A session has 4.7 KB. With the objects that it pointed to, an edge's had about 5 and a mere candidate's about 3.4, by adding up their sizes. So a candidate pays about 1.5 KB more for each party.
A party with two paths, or more than three streams, follows one more pointer than before. One that is muted, away from home, on a floating address or not libwebrtc has no calm reviews. No delay and no byte on the wire has changed.

## What failed, and wrong guesses

- **That fewer objects and a third fewer instructions must be quicker.** The first step gained nothing. It had put the streams in `SmallVec`s, whose length lies at their *end*. Nothing fetched those four lines, and each packet waited for them in turn.
  Only the disassembly of the hottest addresses showed it. `wire::Few` has its length first, and a test of that.
- **That a line which is prefetched is free.** The hints themselves stall, at about 8 ns a line here. The first step had merged five objects and still fetched 24 lines for a packet.
- **That a microbenchmark would foretell the gain of finding pages together.** One read of each object before the pipeline halved its stall, from 55 ns to 25. In the relay much of that stall only moved to the reads.
- Looking up a batch's addresses in a loop of their own took that line from 1.4% to 0.8%, and put as much on the loop that fills the batch. Twice the distance between a packet's passes gave nothing. Neither was kept.

## What stands in the way

The three crates still take 11.6% of a core that has become quicker, or about 850 ns for a packet in and out on this host.

| | % of the core |
|---|---|
| finding and fetching a session's pages and lines | about 3 |
| the lookup by address: one miss for each datagram, though the table has only 25 KB | 1.3 |
| a usual packet's 1,000 instructions, on caches and predictors that the kernel has just used | about 3.5 |
| the ends of runs: a stream's rate, gain and history are measured nine times a second | about 1 |
| echoes, checks, reviews and the edge's questions | about 2.5 |

A lane's own cache seems to be empty at each turn, since even a table of 10 KB misses. So a packet costs about what its lines and pages do, and few of those can go without a second copy of the state.

| not built | would gain, by estimate | why not |
|---|---|---|
| one dense table of 6 lines for a party's packets, folded into its session whenever control looks | 2.5% of the core | the classifier, the filter of copies, the shaper and the path would each be stated twice. Control looks 35 times a second, and would pay for each fold |
| the kind of a packet for the party from its header, in place of a second classifier | 0.4% | a sender's new edge takes its first video for audio, and the scheduler does not carry the kind |
| reading only the header of an unsigned echo | 0.3% | its fingerprint would go unchecked |
| a heartbeat in one run of GSO with a packet of media | 1% | it would wait for up to 20 ms, and so would every verdict that rests on it |
