# The kernel's part of a packet, and the build profile

Code: `net/socket/fragments.rs`, `scripts/roofline`.

## The problem

The aim is three times coturn's calls on sockets, and the kernel is over half of an edge. We looked for work that it need not do for each datagram, with no privileges.

## Where it goes

Shares of all that an edge's core does, by the stacks of 7,000 to 25,000 samples. The first three are `meshline bench relay --io sockets`, at 71 to 75% busy. The last is `two-steady-webrtc-video`, on loopback.

| % | WebRTC audio | TURN audio | WebRTC mixed | at peak |
|---|---|---|---|---|
| Meshline and its libraries | 41.5 | 33.4 | 41.8 | 41.4 |
| packets to clients, one call for each run | 24.7 | 33.1 | 19.4 | 37.0 |
| … allocating the `sk_buff`, and charging it to the socket | 3.0 | 3.5 | 2.4 | 2.8 |
| … the route | 2.6 | 3.3 | 2.1 | 3.0 |
| … the IP identifier | 0 | **2.8** | 0 | 0 |
| … IP, the queue and the device. On loopback, also delivery | 5.6 | 6.7 | 4.3 | 19.8 |
| … a BPF hook that this machine has on every send | 5.0 | 6.9 | 3.2 or more | |
| trunks and heartbeats, by `sendmmsg` | 4.5 | 1.0 | 6.0 | 9.0 |
| reading | 8.7 | 9.2 | 8.6 | 9.6 |
| the kernel's receiving thread | 17.3 | 21.4 | 19.5 | |
| timers, page faults and the rest | 3 | 2 | 5 | 3 |

Apart from that hook, no function of the kernel has over 3.3%. An empty system call takes 196 ns here, and a reading of the clock 29.

## What was tried

A gain is calls for each core with `--against`, at 450 to 700 calls, on a machine whose other cores were full. A program against itself gives 1.01.

| change | gain | kept |
|---|---|---|
| TURN's short packets leave with "don't fragment", and so with no identifier | 1.02, 1.05 by a switch in one build; 1.01, 1.01, 1.02 against the build before | **yes** |
| no steering program for a lone TURN worker | 1.00, 1.00 | no |
| no GRO and no timestamps, as a bound | 1.02, 1.05 for audio | no. Every input must be dated, and frames of video need GRO |
| [turns four times as long](delay-only-where-it-buys-calls.md#longer-turns-again) | 1.00, 1.01 for mixed calls | no |
| huge pages for the heap | 1.03, 1.04 for audio; 1.02, 1.03, 1.03 for mixed calls | no. [They stall](huge-pages-and-stalls.md), and took 84 MB in place of 55 |
| one unit of code for each crate, with thin LTO | 1.00, 1.02 for audio; 0.99, 0.99, 1.01 for mixed calls | no |

**The identifier.** Linux gives one to each IPv4 packet that may be fragmented, from SipHash and a shared counter. [An earlier look](a-flat-profile.md#not-built) left it, since a stock client does not discover its path's MTU.
But a packet of 524 bytes fits any path that Linux accepts. So the sender now sends first to the peers that have only short packets, and switches the socket's option for the others. ICE had such a switch for a whole turn, and now shares this one.
It costs two system calls in a turn.

**Not run:** fat LTO, which [had taken too long to link](a-record-that-is-cheap-to-fetch.md#what-each-step-gained-by-itself), and profile-guided optimisation. The instrumented build was stopped, since the machine had no time for two more. So what the layout of code is worth is still unknown.

## Not built

| | would save, by the profile | why not |
|---|---|---|
| `sendmmsg` for clients | 196 ns a packet, or 2% | a thread can be held up between the messages of one call, until they are late |
| one run of GSO for a heartbeat and a packet that happen to share a turn | under 1% | |
| the same, if heartbeats waited for a packet | 2 to 3% | a test on each packet's way, and runs that are reordered by length |
| the same for RTCP | 4% | it would delay a client's feedback by 10 ms |
| no reading of the clock before each send | 0.5% | the timer alone is slower to see a paused machine |
| a leaner sender and inbox | under 1% | they are about 3% in all, and half of that is the return from the system call |
| another allocator | under 1% | mimalloc is 1.3% |

## What stands in the way

**A client's packet is one datagram in and one out, and what the kernel does for those is nearly all needed.** It is spread over dozens of functions. coturn pays the same for each of its datagrams.
What is left is fewer datagrams: heartbeats, checks and their answers are a tenth of them. Beyond that there is [AF_XDP](af-xdp.md), which needs privileges.
