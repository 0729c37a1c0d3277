# A flow table, and a fast path

Code: `forward/flow`, `relay/input.rs`, `trunk/session/fast_path`, `trunk/endpoint/timers.rs`. What they replaced is at `6e0b1b14`.

## The problem

On a 2.1 GHz Xeon a packet of audio took 7.4 µs at an edge, of which 4.2 were outside the kernel. A prototype with flat state did the same two seals in 0.35, though it never repaired a packet.
No function was over 9% of the profile. Callgrind showed why: about 9,000 instructions a packet, in a hundred functions, nearly all to find that nothing was wrong.
By a count of the structs, a packet also read about 57 cache lines on eleven pages.

`packet_cost`, an example of the crate `emulation`, now measures this: two real edges and real callers in one thread, in virtual time, with every packet counted.

## What each change gained

Nanoseconds a packet at one edge, with small pages. Each row includes those above it. All rows ran side by side, three times, on a virtual machine of 32 AMD EPYC cores whose host had other tenants.

| | audio, 500 callers | audio, 5,000 | video, 200 |
|---|---|---|---|
| with the flow table | 2,215, 2,317, 2,344 | 3,295, 2,731, 2,752 | 2,513, 2,308, 2,279 |
| timers in a tournament tree | 2,290, 1,696, 2,092 | 2,571, 2,445, 2,154 | 2,495, 2,298, 1,918 |
| each bundle stored in one piece | 2,047, 1,725, 1,869 | 2,559, 2,863, 2,222 | 2,384, 2,217, 1,972 |
| acknowledgements passed as values | 1,996, 2,091, 1,532 | 2,728, 2,715, 2,310 | 2,480, 2,136, 1,958 |
| two stages, each with a prefetching pipeline | 1,607, 1,783, 1,520 | 2,391, 2,147, 1,836 | 1,923, 1,928, 1,990 |
| **the fast path** | 1,136, 802, 1,167 | 1,402, 1,421, 1,229 | 2,058, 1,813, 1,913 |
| the switch inlined, and half a flow prefetched | **997, 1,063, 974** | **1,277, 1,382, 1,063** | **2,029, 1,910, 1,671** |
| the same with huge pages (`HUGE_PAGES=1`) | 895, 977, 867 | 979, 1,038, 939 | 1,769, 1,774, 1,560 |

By medians audio costs 2.3 and 2.2 times less, and video 1.2. The fast path gave 29 to 35%, the pipeline 10 to 21%, and the timers about 10% of audio.
**The store and the acknowledgements gained nothing clear of the noise.** They stay because they are less code, and the fast path uses both.
Callers run the same trunks, and fell from 4,761 to 3,221 ns with 500 on each edge.

The flow table was not timed by itself there. It changed no behaviour: 90 seeds of three sweeps gave the same rows before and after.
With 40,000 callers on each edge, one run each on a busy machine took 3,210 ns at `61ee3f41`, and 1,444 after these changes.

## The options for the trunk

| | estimated instructions, cache lines | why not |
|---|---|---|
| trim the general path | | tried first: the second to fourth rows above |
| skip its checks in the usual case, but update the same structs | 1,100; 45 | the time goes to the lines as much as to the instructions |
| a second, complete implementation for audio | 400; 14 | every rule for loss and liveness would be written twice |
| **a flat record that decides nothing, and is folded back** | 400; 14 | chosen |

The record holds both keys, the next numbers, eight packets in flight, the round trip's estimator and the clock's samples. Its one timer is no later than any of the session's.
Folding is done by the table's mutable index, so no code can change a session that is out of date. It also happens every 2 s, which refreshes the clock's bounds. Those are frozen
meanwhile at their widest, so an age can only be overstated.

With real processes and clean last miles, 90 to 93% of callers' audio took it in the first seconds of 30 calls. **What it costs:**

- About 2.7 KB more for each caller that is talking.
- It needs audio both ways, in sequence. Video, a muted party, a caller away from home and a round trip over about 100 ms get none. One reordered datagram keeps it off for 10 s, since acknowledgements report that for so long.
- **A packet costs about 600 ns more just when there is trouble:** for the first 16 packets after a takeover, and for all callers of a lane that is [overloaded](../../../docs/design/overload.md).
  A lane that is only behind stays on it, or each backlog would have made more work.

On 60 fresh seeds of each of three sweeps, the main number was 85.6, 79.3 and 59.8% with all these changes, and 85.3, 79.5 and 59.2% without. Eight seeds broke a promise, against seven, and none of them promise 2.
New callers ran against relays of `61ee3f41`, and callers of `6e0b1b14` against new relays, through a crash with nothing lost.

## What gained nothing, or was not built

| | |
|---|---|
| prefetching a store's next bytes by the length of its last payload | four pairs of runs showed nothing |
| one log of copies for a lane | not built. It must hold 400 ms of all audio, about 5 KB a caller in two generations, where a ring in the record takes 1 KB and is prefetched with it |
| headers kept as encoded bytes | not built. Encoding is about 45 instructions, and gateways change the header anyway |
| an alias that is the slot | not built. It saves 2%, and a slot is used again at once |
| fewer seals | each is part of the released format |

**Wrong guesses.** That copies were video's cost: a copy within the cache is cheap, and the time in `memmove` is the first write to cold memory. And a tenth of the first profiles was callers asking for a store that the benchmark did not have.

## What is left

Shares of the time at an edge, from one profile each:

| | audio | video |
|---|---|---|
| AES-GCM | 20% | 28% |
| waiting for prefetches, and two hash lookups | 19% | 12% |
| copies | 4% | 12% |
| each leg's review, once a second | 8% | |
| the rest: switch, scheduler, meters and sessions, with no function over 5% | 49% | 48% |

## Why `steady.toml` is far from 500 calls a core

Its 1,000 calls would have 2 cores for everything. One run on eight busy cores, too few for it to be valid, took 4.2:

| the relays' own code | the kernel, for them | etcd and the mailbox's threads |
|---|---|---|
| 1.9 | 1.4 | 0.9 |

So **the kernel and the stores alone are over the aim.** Each of its 18 relays has 110 callers and 17 trunks, so a turn has about 30 packets and most travel alone: a packet pays for a whole datagram on every hop.
Its quarter of video calls send three fifths of the packets, and have no fast path.
