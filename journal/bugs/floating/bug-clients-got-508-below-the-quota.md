# Clients of a floating address get 508 below its quota

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

**Seen.** A floating address has 4,536 ports for up to 4,096 allocations, but `ports.rs` draws at random as if a quarter were used. At a tenth of that size, with 400 of 410 in use, 16 of 300 new clients got 508.

**The tester proposed:** Draw once, and then walk to the next free port. That deletes `DRAWS`.

**Fix.** As proposed. A request is refused only if no port has rested for 10 s, or 32 free ones fail to open. A port that follows a run of taken ones is a little easier to guess.

**Tests.** `every_free_port_is_found_and_an_empty_range_is_an_error`. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/turns.py busy-ports`.
