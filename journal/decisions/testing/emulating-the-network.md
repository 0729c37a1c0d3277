# Emulating the network outside the relays

*Written between `0c8a8d4` and `6d452e7`, with figures from working copies of that time.*

**The problem.** The lab must put delay, loss and rate limits between real relay processes with neither root nor
netem, and without a switch in the relay. It shares the machine with what it measures, so whatever it costs is
taken from the relays, and whenever it is late they see a bad network.

## Options

| | for | against |
|---|---|---|
| A network namespace and a TUN device | relays keep their own addresses | needs user namespaces, which many machines forbid; a system call for each datagram |
| A socket for each relay and each caller's site | plain | 140 sites make a million aliases; batches are spread over many sockets |
| **One socket for all of 127/8, with `IP_PKTINFO`** | any number of addresses, one batch | Linux only; IPv4 only |

Only the third was built, so that choice rests on the reasons above and not on a measurement. Synthetic callers
could have gone through the same switches as outside ones. Emulating their access legs in their own thread
instead halves the kernel crossings of the most numerous packets.

A link's queue is shared by every thread that uses the link. Giving each thread a share of its rate would need no
lock, but would make a burst overflow a link that has room. So each site's part of the model has a lock, which is
held for one run of datagrams. It was not among the 45 costliest functions in a profile of `steady.toml`,
but in large runs no thread may [sleep on it](../../experiments/why-the-big-relay-was-not-survived.md).

## What it costs

All of these were measured on a 32-core virtual machine that other work was saturating (load average 60 to 130),
so caches were cold and the figures are upper bounds.

| run | crowds | switches |
|---|---|---|
| `steady.toml`: 1,000 calls, a quarter video, an address for each caller | 2.0 cores | 0.8 |
| up to 3,600 audio calls over two links, shared addresses | 3.1 cores | 0.3 |

With an address each, the kernel was 34% of the crowds' time; with shared ones, 17% (in different scenarios, so the
two are not a clean comparison). The rest is flat: no function of the caller library took over 5%. At that price
40,000 calls would need over 30 cores for the callers alone, so on one machine the generator is the limit, not the relay.

Ticks of twice the length, and shared against own addresses in one scenario, were also tried. Those runs were starved
of CPU (most events over 20 ms late) and showed nothing, so the ticks are still the first guess.

## Wrong guesses

- **A late thread looked like a long queue.** Threads tell a queue of their datagrams out of order. One that was
  100 ms behind found the queue "full" until the present: 558,015 drops at relays whose links were under 18% used.
  A queue now forgives all but 1 ms of that, and the next run, just as starved, had none.
- **A late thread looked like a late delivery.** Deliveries were recorded when a caller was next advanced, up to
  630 ms after sending, though the caller had passed them in time. They are now recorded with the datagram.
- **A store cell could not be founded across a 900 ms round trip**, as in `big-relay.toml`: asking a gate takes two
  round trips, and was given 1 s. It now gets 3 s, and cells are founded before the delay is switched on.
- **Two possible stalls were removed on suspicion, without a measurement.** Each restart of a relay forked the
  lab, a process of 300 MB or more, and the crowds wrote their records to the disk that etcd syncs. Hosts are now
  spawned without a fork, and records are kept in memory until the run ends.
- **A lower niceness did not keep the lab on time** beside work from other terminals, since the kernel shares CPU between
  those first (autogroups). The only real remedy is to say that the run is invalid.
