# Ordinary clients can turn failover off, and keep a relay from starting

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

`floats.py small-mtus`. 4,800 TURN clients behind a narrow link each get one large packet at the heir's own address. The kernel keeps a cached MTU for each, for ten minutes by default.

- The heir logs "the host has over 4096 routes or neighbours", and becomes unfit. The holder is killed, and **its call ends.**
- A restart of that heir **exits with 2,** and its advice is to list `floating.routers`.

`floats.py many-routes` gets the same from 4,400 real routes, as on a host with BGP or a Kubernetes network. With 4,000 all is well.

**Cause.** `net/src/host/netlink.rs` dumps every table three times in each round of upkeep, and fails above `MOST_ENTRIES`. A dump without `NETLINK_GET_STRICT_CHK` includes the cache of MTUs and redirects, which remote hosts fill.
So whoever can have ICMP taken by a relay can probably do this on purpose. That was not tried.

**Fix.** The cause was as reported. Routes are now asked for strictly and by table, and only those that are kept count against the limit. That also takes the cache of MTUs out of what AF_XDP and the check of offloads read.
The upkeep no longer walks the main table at all. It asks the kernel for one route, from the host's address to an unassigned one.

**Tests.** `tests/stacks/floating_operator` gives a host 4,400 routes. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py small-mtus`, `hosts/floats.py many-routes`.
