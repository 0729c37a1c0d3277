# What one user could deny to all

A security review of `7a31842` found no way to read or forge a call, but six ways for one user or a stranger to take service from
everyone. Each now has a test that failed before its fix. The figures are from those tests.

| attack | before | after | test |
|---|---|---|---|
| mailbox fetches at every edge, leaving before the answers | 126 Mbit/s from the store proxy | under 1.2 | `relay/tests/stories/fetches.rs` |
| one TURN user, a packet to each of 49 pairs, on a 30 Mbit/s link | an honest call gets 508 | it is admitted, with video | `turn/tests/stories/quotas.rs` |
| one TURN user floods `direct_mbps` | another delivers 5 packets of 200 | 200 | the same |
| 1,000 replayed TLS hellos | the TCP media thread does 86% of TURN's work | under 5% | `cli/tests/fleet/listeners.rs` |
| 500 unfinished admin requests | 520 descriptors | under 200 | the same |
| a stranger asks a generated etcd cell | it is served | it is not | `daemon/src/fleet/tests.rs` |

## Choices

**Fetches are limited at the store proxy, and the edge's limit is gone.** A limit at the edge is multiplied by every edge at which
the token is shown. The proxy sees them all, and refuses fetches that come in another call's lane. A fetch pays in advance, since
hundreds can be on their way before the first answer. Refusing mail at unexpected edges was set aside: a call that has had to move
there still needs its messages. A cell has up to six proxies, so one leg can still draw 3 Mbit/s in all.

**A TURN call counts against the users who use it,** not against both ends. Anyone with a credential can open a call to any
allocation, and would otherwise use up a victim's quota. The quotas are for each server. A fleet-wide one needs the servers to confer,
and was not built. Nor was holding video's reservation only at a real rate, since a still screen sends almost nothing.

**The direct rate is shared as in HTB:** an equal share is assured, and the rest is borrowed. There is no queue to schedule, only a policer.

**A full table of connections evicts from the address that has most.** With a semaphore, a stranger holds every permit with idle
connections. A limit on concurrency does not stop replayed hellos either, since they end at once, so each address also has a rate.
A socket stays registered with the runtime that accepted it, so it is registered again after its handshake. Otherwise the flooded
thread would still be the one that wakes its reader.

**Every rejected reload is tried again,** not only one that failed on I/O. Errors are wrapped at several levels, and a repaired
permission changes nothing that the watch looks at.

**A relay drains TURN first, and its lanes afterwards.** Draining both at once would move library calls sooner, but would leave
the allocations of a site's only relay with no edge.

## etcd's quota

The check from outside stored 3 MB in a cell with a quota of 1 MiB. We had guessed that etcd notices only when it grants a lease.
That was the symptom. etcd checks its quota only for a request that has a cost, and it counts only the puts at a transaction's top level.
Ours were all nested, one transaction for each sender. Each batch now has one empty put at its top level. In the new test the cell took all
2.2 MB before, and takes under 1 MiB now.
