# A crowd of TCP clients is cut off, though the relay has room

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

This is what follows the death of a TURN server. Each client has its own address.

| `turns.py` | clients | closed by Meshline | by coturn | cause |
|---|---|---|---|---|
| `crowd` | 3,000 in 0.5 s | **1,098, 1,299** | 0 | not fully traced. About 1,400 to 1,700 a second get through, and it seems that the rest are evicted from the 1,024 of `MOST_HANDSHAKES` |
| `crowd --clients=2000 --rtt=0.3` | 2,000 in 0.5 s | 175, 162 | 0 | the same. With `--rtt=0.15` none was closed, in one run |
| `far-crowd` | 2,000 in 1.2 s, with a round trip of 1 s | **976** | 0 | `MOST_NEWCOMERS` closes one that has yet to allocate, once 1,024 newer ones have come |

**The tester proposed:** Tie both limits to the open files that the relay has. The patch does so for the second, and `far-crowd` then holds. **It does not mend `crowd`.**
For that, try a longer channel than the `mpsc::channel(1)` in `tcp/acceptor.rs`: its reader sleeps for a beat whenever it has nothing to do. Pages' WebSockets use the same acceptor, and were not tried.

**Fix.** The acceptor handed over one connection for each wake-up of its service's thread, and the rest filled its table of handshakes. Now 4,096 may wait, and as many may be in their handshakes.
Connections that have yet to allocate may take a quarter of the descriptors, up to 16,384.

**Cost.** Strangers who hold connections open can take more descriptors and memory. The number of handshakes is not tied to the descriptors, since each eviction walks that table.

**Tests.** `a_crowd_is_handed_over_while_its_service_sleeps`. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/turns.py crowd`, `hosts/turns.py far-crowd`.
