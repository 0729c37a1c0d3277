# AF_XDP behind the same interface as sockets

**The problem.** The kernel took 3.1 of the 7.4 µs that an audio packet cost an edge. It is the IP stack's work for each datagram, so larger batches and io_uring do not help.
Every caller has its own address, so GSO and GRO help only on trunks.

## What it gained by itself

Nanoseconds for a packet through two edges, with their receiving, in the same program over [veth](a-fair-rig-over-veth.md). One run each.

| | sockets | AF_XDP | machine |
|---|---|---|---|
| library, 400 audio calls | 15,425 | 11,454 | busy; before the trunks' fast path |
| WebRTC, 400 audio calls | 19,306 | 13,904 | the same |
| library, audio: 1,203 calls at the limit; 750 calls, a third busy | 13,704 | 8,869 | quiet; with the fast path |
| library, video, at each one's limit: 381 and 435 calls | 20,079 | 17,365 | the same |

In profiles of a full core, the kernel's share fell from 46% to 25%. Half of what is left is the veth's receiving.

## The choices

**The library: none.** `xdp` 0.8 is pure Rust, but can't bind several sockets to one queue's memory. `xsk-rs` needs libxdp, a C library. `aya` loads compiled objects, which take clang or nightly Rust.
These were judged from their sources or manifests, and not built. The rings and a small assembler are ours. Routes are read with `netlink-packet-route`.

**Lanes and queues.** A frame can only go to a socket on the queue that it came on. The device picks the queue by a hash, but the port picks the lane.

| option | why, or why not |
|---|---|
| steering rules, one for each port | virtio and many cloud devices have none |
| lanes hand frames to each other | media would cross threads, and a starved lane would hold up the others |
| **a ring for each lane on each queue** | works anywhere. Lanes share a queue's fill ring, under a lock that is tried once for 64 frames |

Each queue has frames enough to fill every ring, so a lane that stops reading costs the others nothing. A lane reads first from the ring that has waited longest, so the overload measure sees one queue.

**A packet's age.** AF_XDP has no timestamps, and without them a packet that waited through a pause would look fresh. The program writes the time since boot over the frame's MAC addresses. XDP's metadata area would be tidier, but not every driver has one.

**Expiry.** A stock client can't tell a packet's age, so a paused relay must not send late ones. In copy mode frames leave only inside a system call, which the existing timer and signal can spoil.
A frame can't be taken back from the ring, so an expired one is blanked. `poll` also sends, so the sending socket is a separate one that is never polled.

**No zero copy.** There the driver reads the ring whenever it likes, so expiry needs another design, and there was no card to test on. The prototype's estimate was a further factor of two or more.

**No generic XDP.** It runs after GRO, so several datagrams could arrive as one. It also builds the `sk_buff` whose cost is the point.

**Next hops.**

| option | why, or why not |
|---|---|
| answer to the MAC address that a peer's frames came from | any host on the link could redirect a call, and routes need not be symmetric |
| ask the kernel for each peer | exact, but a cache miss for each packet, and tens of thousands of questions after each change |
| **copy the routes and neighbours into sorted ranges** | one short binary search. Whatever is not plain goes by the socket, which also makes the kernel resolve a new neighbour |

The kernel sees no traffic to the gateway, so it would never notice a new MAC address. The relay marks stale neighbours as used.

**Checksums** are written and checked. A sum of only the pseudo-header is accepted too, because that is what a sender on the same host leaves for a card to finish.

## The socket path

Its profile is flat: no kernel function has 3%. One change was made, and its gain is below the noise: the overflow counter is read every 5 ms and not in every turn.

- **One `sendmmsg` for datagrams that expire** was set aside. The kernel can preempt between its messages without running the signal's handler.
- **The beat** is at its floor of 0.5 ms from 800 calls on. A wake-up is dear in a virtual machine, so it was not shortened.

## What is left

- It has never run on a real card, nor under the systemd unit.
- The lab uses loopback, so `bench peak` needs [a detour](../testing/the-lab-on-af-xdp.md) to run on it.
- The TURN server has its own sockets.
- Two edges on AF_XDP, a third busy, had a p99 of 4.2 ms, and the aim is 3. The rig adds up to 1.2, each edge's beat and turn about 0.7, and a trunk's bundling up to 1.
