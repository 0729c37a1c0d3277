# A relay that dies as its address comes back loses every call, though a living sibling had them all

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "media flows again within 1 s after any single relay or link fails". "an unchanged client on UDP outlives its relay". The journal has this as mended, but for when "the holder and its heir ... fail within about 50 ms of each other". Here one relay fails.

**Trigger.** A restarted relay gets its address back 10 s later, and is killed (a) while its hook runs, or (b) in a site of three, within about 0.1 s of taking the address.

**Seen.** (a) `homecoming.py midway`, with a hook of 0.3 s whose route lands after the kill: every allocation was lost in 3 runs of 3, in sites of two and three. The holder gives the address up, and later takes it with `clients=0`.
(b) `homecoming.py arp-3`, or `hook-3`: with 3,000 to 4,000 allocations, all 10 kills at 10 to 102 ms lost them all, as did 2 of 3 at 150 ms, and none from 200 ms. With 10 allocations, kills at 11 to 81 ms did. A site of two on a segment held at every delay. A kill 2 s later loses nothing.

**Cause.** (a) The route goes to the dead heir, and the lease lapses. `Holder::is_unchallenged` needs that heir's word, and `review_heir` can't dismiss it without a lease. So after `PATIENCE` the holder steps down and drops the only copy (`has_no_hope` in `Address::begin_or_end`).
(b) `Holder::keep_former_holder` lets the former holder keep its records only if no sibling is free. With a third relay one is. So the former holder drops a whole copy, is appointed anyway, and is filled from nothing.

**Fix.** Both causes were as reported. An heir that takes over from a living holder promises to keep that as its first heir, and does so whoever else is free (b).
A holder that has this promise, and whose address has gone to a silent heir, becomes that relay's heir by itself. It then takes the address back in a new term (a).

The report's last resort, to go on with records that may be old, was not taken: a port that was released and granted again would get another user's media. [The decision](../../decisions/clients/no-relay-drops-the-only-copy.md) has the rest.

**The same mistake elsewhere.** A holder dismissed its heir before it filled a better one, which it does at each restart of a sibling. A crash in that time also lost every call. The new heir is now filled first.

**Tests.** `a_relay_may_die_at_any_step_of_its_addresses_return` and `a_holder_may_die_at_any_step_of_changing_its_heir` in `core/floating/tests/histories/records.rs`. They fail without (a), without (b), and without the last rule. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/homecoming.py midway`, `floating/homecoming.py arp-3`.
