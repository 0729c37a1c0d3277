# A flat profile: two small gains, and what gave none

Code: `caller/attachment/fallback.rs`, `Endpoint::is_punctual`. It follows [a budget for the big relay](a-budget-for-the-big-relay.md).

## The problem

Audio cost 2.2 times less than through coturn on sockets, and 3.7 on AF_XDP. The aims are 3 and 5, so a quarter of the cost had to go.
We looked for it in the relay, the library and the load generator. **We found none of it in the relay.** The library's audio became 9% cheaper.

All figures here are from three cores of a virtual machine whose load was 100 to 250. Its speed changed by half within a minute, so only shares and paired figures mean much.

## Where the time goes

Shares of one edge's time over veth, from one profile each, with the core 22 to 43% busy:

| | calls | the kernel's receiving thread | system calls | our code |
|---|---|---|---|---|
| library audio | 300 | 32% | 36% | 32% |
| library audio, AF_XDP | 300 | 42% | 18% | 40% |
| library video, AF_XDP | 100 | 29% | 19% | 52% |
| WebRTC audio, AF_XDP | 400 | 26% | 17% | 57% |
| TURN audio | 400 | 21% | 50% | 29% |

The receiving thread polls whatever the load, so its share is smaller at the limit. No function of ours has over 5% of an edge, and the largest are prefetching and AES-GCM.
On sockets, the aim would need nearly all of our own code to cost nothing.

Callgrind counted this for each packet in `packet_cost`, with a cache of 1 MB. It has no VAES, so it overstates encryption.

| | instructions at an edge | cache misses | at a caller | cache misses |
|---|---|---|---|---|
| audio, 200 calls | 6,700 | 32 | 6,500 | 85 |
| video, 40 calls | 15,000 | 62 | 12,200 | 60 |

## What was kept

The figure is a caller's time over an edge's in the same run of `packet_cost`, since the edges did not change: the median and range of nine runs, old and new in turn.

| | before | after both |
|---|---|---|
| audio, 1,000 calls | 3.47 (3.14 to 3.60) | 3.16 (3.13 to 3.31) |
| video, 200 calls | 1.52 (1.48 to 1.56) | 1.50 (1.44 to 1.53) |

- **Audio: 9%.** Every third packet read the whole `Quality` of the edge's session and the standby's, to learn whether their site had gone dark. Both had long left the cache.
  It now asks the fast path whether an acknowledgement is late. The field that had spared the other two packets is gone.
- **Video: about 2%, inside the noise.** Off the fast path, each datagram built a `Quality` two or three times, which Callgrind puts at 520 instructions. The session now gives the same short answer.

Audio is on the fast path and video is not, so each row shows one change nearly by itself.

## What gained nothing

| tried | result |
|---|---|
| inlining all of `wire::prefetch` | an edge's audio took 1.02 times as long and its video 1.12, by the medians of nine pairs. The unchanged edge gave 1.04 and 1.07 |
| that, and one unit of code for each of five core crates | 1.27 and 1.12 |
| huge pages in one of the benchmark's two edges, and then in the other | 1.02 times the other edge's time for the library, and 1.04 for WebRTC. Those runs lost 3 to 34% of their packets |
| taking AF_XDP's frames for sending 16 at a time and not 128, so that fewer are in use | writing a frame fell by 0.1 to 2.5 points of a lane's time, in four pairs. That is about 1% of an edge, and lanes that share a queue would lock it eight times as often |

## The beat against the delay

350 WebRTC calls on sockets, with a fixed [beat](letting-input-gather.md), twice in turn:

| beat | p50, ms | p99, ms | µs a packet |
|---|---|---|---|
| as shipped: about 1.4 ms at this load | 3.50, 3.34 | 5.95, 5.73 | 21.0, 17.2 |
| 0.5 ms | 2.51, 2.59 | 4.00, 4.05 | 18.4, 19.2 |
| 0.25 ms | 2.10, 2.03 | 3.34, 3.31 | 19.5, 17.0 |

coturn gathers nothing, and has a p99 of 2.0 ms in this rig. So the aim of 3 leaves 1 ms for two edges, and even the shortest beat misses it.
These runs are too noisy to show its price, but [quieter ones](looking-for-work-that-need-not-be-done.md) put 0.9 ms at 5 to 11% more than 1.4.
A lane admits calls by how busy it is, at about this load. **The beat stays,** since 2 ms are not worth those calls.

## Not built

| | would save | why not |
|---|---|---|
| forbidding fragments on the TURN socket, so that the kernel picks no IP identifier | 3% of TURN | a stock client does not discover its path's MTU |
| sorting video's bundles by length, for longer runs through the kernel | by estimate a tenth of video on sockets: a run now has about three datagrams | it reorders a stream's packets |
| a fast path for video | by estimate a tenth | pacing and the last mile's estimator would be written twice |
| a fast path for muted parties, or for last miles of over 100 ms | nothing in these benchmarks | the first send little. The second need a larger record, which every caller would pay for |

## The stores in `steady.toml`

With that scenario cut to 250 calls on nine relays, etcd and the mailbox's threads were 37% of the processor time that it counts.
etcd answered 245 transactions, 80 reads and 200 requests for its status each second. The last are mostly the relays' polls, by which they find a dead store quickly. They were left alone.

## Wrong guesses

- That a virtual machine's page walks would make huge pages worth a fifth in a real relay, as they are with no kernel.
- That the first profiles showed cold frames in AF_XDP's output. Other programs ran on the core whenever the lane slept, and emptied its cache.
