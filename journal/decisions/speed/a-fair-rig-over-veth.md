# A fair rig over veth

**The problem.** Over loopback, the thread that sends a datagram also runs the receiver's half of the kernel. In one profile of an edge that was 1.2 of 7.4 µs.
So a server paid for delivering to its clients' sockets, and not for its own input. AF_XDP can't run on loopback at all.

| option | why, or why not |
|---|---|
| plain veth | the sender still runs the receiver's half |
| veth with RPS | moves that work to the right core, but this kernel does not account for softirq time. Not built |
| **veth with threaded NAPI** | each queue's input is a kernel thread's work, and a thread's time can be read exactly |

**The choice.** Each server has a namespace, a veth, and one core and one queue for each lane. Its NAPI threads run on its cores, and their time is added to its own. coturn gets the same.
The parties' namespace routes between the servers, and cuts their GSO runs apart, so that a server pays for its own GRO. A server's device polls every 300 µs, as a card with moderated interrupts would.
A qdisc on each end stands in for a card's ring, since a veth's holds only 256 frames.

The parties of one thread now share a socket, and each has an IP address of its own. Before, each had a socket, and a limit of 20,000 open files would have ended a climb at 10,000 calls.

**What it costs.**

- The three crossings and the generator's tick add up to 1.2 ms to a packet's delay, by their intervals.
- A timer is dear in a virtual machine. With 466 calls through coturn, a router's thread that polled every 100 µs took 32% of a core, and a server's at 200 µs took 25%. Hence 200 and 300 µs.
- A veth builds an `sk_buff` and copies it for XDP, which a card would not.

**A wrong guess.** That each step of a climb could place all its calls at once, as before. A relay that refuses no calls then gets thousands of handshakes together, and stays overloaded.
A climb on AF_XDP ended at 750 calls and 33% busy, and profiles of such steps were a fifth key exchange and signatures. Calls now join at 200 a second for each lane.
