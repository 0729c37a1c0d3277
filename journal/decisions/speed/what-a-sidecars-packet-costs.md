# What a sidecar's packet costs

**The aim** was 2,000 legs of audio on one core. That is 200,000 packets a second, and about 9% more in checks and challenges, so 4.6 µs for each datagram. **It was missed: a core is full at about 950.**

**The roofline.** A forwarder of 25 lines of C, with no state and no STUN, carried 1,600 legs over loopback on a quiet machine, with a turn each millisecond. One run of 1.5 s for each, and two for the first:

| its sockets | µs a packet |
|---|---|
| two for each leg, with level-triggered epoll, as the sidecar has | 6.34, 6.19 |
| edge-triggered | 6.32 |
| that, and the server's side connected | 6.35 |
| that, and "don't fragment" | 6.32 |
| one for each leg | 6.26 |
| one for all legs, with `recvmmsg` and `sendmmsg` | 4.70 |

So no option of a socket helps, and with a port for each leg no program passes about 1,450 legs here. Even the last row misses the aim, and it can't be used: edges, and servers on one port, know a party by its address.
The guess had been 4 to 5 µs, from a relay's cost on one socket.

**The sidecar,** by `meshline bench sidecar --loopback` on the same machine: 10.5 µs a packet at 1,000 legs, where it was fully busy and lost 4.7%. That is one reading of 2 s.
The steps beyond it, the run over veth, and trials of a leaner send and of longer turns gave no reading. They were cut off after 35 s, probably while the rig waited for legs that the sidecar had refused.

A profile at 700 legs, on a busy machine, as shares of the core:

| | |
|---|---|
| sending, with the receiver's side of loopback | 51% |
| receiving | 19% |
| epoll | 5% |
| the program and libc | 15%, of which the state machine has about 5 |

With no cost of its own at all it would carry about 1,130. So the program was left simple.

**Leaner input and output** were tried later, at 900 legs for 3 s on a quiet machine. Each row had three runs. Those with no figure were cut off, as setting the legs up takes most of the 20 s that they had.

| | µs a packet | busy | lost |
|---|---|---|---|
| as it is | 11.4 | 100% | 2.5% |
| one `sendmsg` without the batch's arrays | no reading | | |
| that, and reading one datagram at a time | 10.0, 10.2 | 90%, 91% | none |
| that, and turns of 3 ms | 14.5, 18.8 | 100% | 24%, 41% |

So about a tenth may be had, by one reading against two. It was left out. A socket that gives one datagram a turn can't keep up with video, and is never seen empty, which the dating of packets needs after a step of the clock.

**What would reach the aim** is fewer datagrams: many legs' packets in one datagram to each edge. That nearly halves the kernel's work, and would spare the edges too. It needs a new kind of address in the relay, its own proof of address,
and a place in overload's triage, which goes by a datagram's size. By the figures above it would give 1,600 to 1,900 legs, so the server's side would need one socket too, with a loopback address for each party. Neither was built.

**The default limit** is 800 parties, and was 4,000 before this was measured. The sidecar also refuses parties while it is over 90% busy. That alone is not enough: the figure is a second old, and legs that wait cost little until they all begin to talk.
