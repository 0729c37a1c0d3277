# A turn's bundles as one run, and less work for each of them

Code: `trunk/session/{store,receive,transmit}.rs`, `trunk/endpoint/event_loop.rs`, `relay/input.rs`, `forward/switch`, `forward/flow/receivers.rs`, `wire/reception`, `forward/reroute.rs`.
It follows [a record that is cheap to fetch](a-record-that-is-cheap-to-fetch.md).

## The problem

Our own code took 3,140 of a packet's 6,800 ns, and the aim was half of that. This entry is about the way from a party's record to the socket. **That aim was missed.** These changes give an edge about 6%, and transit 8 to 17%.

Shares of a lane's time outside the kernel, from one profile each of 0.3.0 with its later fixes. The first is `bench relay webrtc --media mixed --calls 600 --io sockets`, and the second `bench peak two-steady-webrtc-video`.

| | between two sites | within a site of two |
|---|---|---|
| staging input, nearly all of it waiting for prefetches and lookups | 16% | 12% |
| the switch, links, flows and their meters | 10% | 6% |
| trunks and the scheduler | 8% | 5% |
| copies | 4.5% | 2% |
| AES-GCM | 6% | under 1% |
| the parties' records, ICE, the shell and the rest | 55% | 74% |

The kernel had 54 to 57% of the whole. Sending the trunk's datagrams alone was 8.2%, since each short bundle ends a run of GSO, and audio between two frames of video makes one.

## How it was measured

`bench relay --against`, with 500 mixed calls at an edge and 1,500 in transit, on eight cores of an EPYC virtual machine. Its other cores were compiling, so memory was slower than on a quiet host.
Each figure is two paired runs. Instructions are Callgrind's, in `packet_cost`. A whole build took ten minutes there, so **several small steps were timed only together.**

## What each step gained

| step | WebRTC edge | transit | kept |
|---|---|---|---|
| audio fills the room in a turn's bundles | 1.025, 1.033 | 1.09, 1.10 | yes |
| that, with two copies gone, a smaller index of legs, and a cold box out of the meter | 1.05, 1.07 | | yes |
| on top of those: one timer, clock reading and choice of parity for a run; packets by reference; one search less in the meter | not clear of the noise | 1.02, 1.06 | yes |
| a hint at each object's page for 32 packets, before their pipeline | 0.974, 0.974 | | no |
| hints for the store's next 2,600 bytes | 0.99, 1.00 | | no |
| aws-lc for trunks between relays, timed alone | 288 to 302 ns for 1,300 bytes, against ring's 318 to 324 | | not built |

The third row's build also had other changes, of which one shortens the beat at this load, and so costs time. That build against the start gave 1.06 and 1.07 for WebRTC, 1.04 and 1.06 for the library, and 1.08 for transit.
With 3,000 calls, which neither carried, transit passed 1.17 and 1.18 times as many packets, and lost 7 to 9% where it had lost 21 to 22%.

The hints are the commit "Hint at each object's page for a whole batch before its pipeline".

**Filling.** A short payload of media goes into the first unsent bundle that has room, unless its stream has a payload in a later one. A Bloom filter of 128 bits says so, and a bundle that is too full is never looked at again.
By a model of the store and the sender, with turns of 3 ms:

| parties | datagrams a turn | runs a turn | bytes |
|---|---|---|---|
| 500, a quarter with the benchmark's video | 70 to 65 | 9.1 to 2.7 | 0.998 |
| the same with uneven frames, split evenly as browsers do | 72 to 66 | 13.1 to 3.0 | 1.001 |
| 150, all with such video | 75 to 72 | 12.8 to 7.1 | 1.001 |
| 60, a quarter with such video | 8.7 to 8.1 | 2.3 to 1.9 | 0.997 |

In the real profile, sending the trunk's datagrams fell from 8.2 to 5.3% of an edge. **It costs** a bundle's unused room in the store until it is acknowledged, and audio may pass other streams' packets of the same turn.
Sorting whole bundles by length would do as well, but reorders a stream. Cutting payloads across bundles would fill them all, but changes the format, and one lost datagram would take more packets with it.

**Copies.** A payload from a trunk is switched where it was decrypted, and the agent's outbox becomes the shell's. `memmove` fell from 4.5% to 2.9 and 4.0%, in two profiles. A packet towards a trunk is still copied twice, to the store and to be sealed.

**Runs.** Datagrams that left and arrived together share one reading of the clock and one deadline. `session/tests.rs` compares that with measuring each, on random histories. For the library's video, a trunk's deadline fell from about 730 instructions a packet to 400 (with 20 callers, and then 40).

**The switch** copied a packet's header at each step, a byte at a time. Passing it by reference, with the meter's shorter way, took a mixed WebRTC packet from 7,800 instructions to 7,510.

**A replay** no longer allocates for each packet or copies it twice, and a packet for a sibling looks up its health once. Neither was timed.

## Why a flow keeps no next hop or encoded header

Choosing the link and the gateway, and writing the header, are now about 440 instructions of the way up, and so 220 of the 7,500 that a packet has at an edge. A cache would save at most 1.5% of a lane.
It would have to be voided by health, link state, shedding, braids and the gateways' round robin, of which the last two change with each packet. It was not built.
Nor was a way round the scheduler's queues, since a packet that meets none is already not queued. What is left of that is 150 instructions for the shapers and meters.

## Wrong guesses

- That an edge's time follows its instructions. The first read of almost anything takes 100 to 200 ns there, even in a table of 8 KB. One cold box in the meter cost more than the whole scheduler.
- That a smaller index would then stay in the cache. Its lookups fell only from about 2.5% to 2%.
- That the order in which a turn's datagrams leave is free. With the agent's first, one seed of `ages::so_it_is_if_a_burst_reorders_echoes` dropped eight packets that were in time, two seconds after its faults. The old order was put back, which also keeps acknowledgements ahead of media. **Why that seed is so near to failing was not traced.**

## What stands in the way

Shares of the time outside the kernel, after all this:

| | WebRTC edge | transit |
|---|---|---|
| staging input, and waiting for prefetches and lookups | 23% | 6% |
| the switch, links, flows and their meters | 6% | 19% |
| trunks and the scheduler | 8% | 33% |
| copies | 4% | 8% |
| AES-GCM | 7% | 28% |

At an edge the switch and the trunks are 14% of that time, and so about 6% of the lane. With none at all, our code would still be far from half. The rest is the first touch of each party's memory.
In transit the work is for each payload, and no function of ours has over 7%. Forwarding whole bundles unopened would remove it, but each payload has its own next hop, deadline and class.
