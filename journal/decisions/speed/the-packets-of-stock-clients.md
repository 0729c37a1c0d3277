# The packets of stock clients

**The problem.** Most callers come by ICE or TURN, and neither path had been tuned. A TURN packet took 11 lookups, an allocation each way and a lock. ICE's state was never prefetched.

## What each change gained

Microseconds for a packet of audio through two edges, with 1,000 calls over veth: `meshline bench relay webrtc --media audio --calls 1000 --program …`, and `perf record -e cpu-clock` on one edge's core.
Each is **one run on a machine with a load of over 200,** so trust only large differences. "Ours" is the time outside the kernel.

| | ICE: all; ours | TURN: all; ours |
|---|---|---|
| `61ee3f41` | 15.8; 7.7 | 17.0; 8.4 |
| the flow table, [the new duplicate filter](../clients/one-reader-of-rtp.md), slots in place of lookups by leg. For TURN also reused batches, tables by port, no lock, and prefetching in sixes | 15.4; 6.8 | 11.8; 3.5 |
| prefetching in a pipeline, with the trunks' own tuning. For ICE also a short cut for a party with one path, and a review that allocates nothing | 12.7; 4.1 | 12.7; 3.3 |

The steps within a row were not measured apart. Saving ICE's lookups gained little, against my guess: the cost was the first touch of each part of the session, and only prefetching hides that.
The kernel now takes two thirds for ICE and three quarters for TURN, so little is left to gain on sockets. With AF_XDP, ICE took 7.4 at 1,200 calls.

## TURN: batches, or on the lanes?

The kernel picks a client's worker by its address, and a call's hash picks its lane. So with *n* lanes all but one packet in *n* must change threads, wherever the server runs.
With batches, the lane's whole time in the kernel, its wake-ups included, is 3% of the work. Running on the lanes could save about that, and would let a flood of the TURN port occupy them. It was not built.

A queue joins each worker with each lane. The two swap batches, so a packet is copied once into a batch and once out.

## TURN under overload

A lane counted the time that its worker ran as sleep, and the worker does most of the work. So a full relay went on admitting, and the worker's socket then dropped from all calls alike, uncounted.

- A worker publishes how busy it is. A lane adds that to its own share if they share cores, and otherwise takes the greater.
- A worker that is behind empties its socket into a spool, as a lane does, and publishes the wait. The lanes take that for their own backlog, so they shed video and then the newest calls.
  A shed packet is still read, but not sent, and sending is the larger part.
- Both figures count only the overlay's packets, so that a stranger's flood refuses and sheds nothing.
- A full queue drops video first. That and the socket's overflows count in `turn_overflows`.

Only the lane's half has a test, in virtual time (`turn/tests/stories/load.rs`). No real server was driven into overload.

## ICE's extra datagrams

An edge handles 1.14 datagrams on the last mile for each packet of audio. By the timers, 0.10 are the heartbeat and its echo, and the rest the party's checks with their challenges. **None was cut.**
The heartbeat is the only sign of a path that fails towards the party, and the only measure of a queue on the way down. The challenge that goes with a check puts off the next heartbeat, so it costs about 0.01.

## Timers

TURN's two ordered sets became the trunks' tournament tree (`wire::Timers`). So did ICE's heap, and that was undone: a gap of 192 ms in one seed of a pinned world became 224, and no gain had been measured.
The likely reason is that the heap's stale entries wake the relay at other times.
