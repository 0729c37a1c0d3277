# With a hook, a cut between two siblings gives two holders, and the empty one can win

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "media flows again within 1 s after any single relay or link fails". "two relays never hold it together" (design). A routed network keeps promise 1 "if the route takes under 0.75 s" (floating-addresses.md).

**Trigger.** The two relays of a site can't reach each other for 20 s. Each still reaches the router, the clients and the other site. The hook takes 0.15 or 0.3 s.

**Seen.** `severed.py hook-2`: after 5 s the former holder begins an empty term beside the true one, and the two take the route from each other until the cut heals. Clients got about half their packets, and 437 for live allocations.
At the heal the empty term won for 1 to 4 of 4 addresses, in all 6 such runs, and those calls ended. One run with 0.5 s lost none. It held with no cut, with ARP, with a hook of 0.1 s, and in a site of three.

**Cause.** `UNCONTESTED` (200 ms, `floating/src/address.rs`) assumes that a holder takes its address back in that time, which takes a whole hook. `Address::on_report` then chooses between two terms by lease, number and rank, and not by which has the records.

**Fix.** Three rules, which [the decision](../../decisions/clients/no-relay-drops-the-only-copy.md) explains:

- A relay with no records keeps the address for 200 ms and the time of a claim before it begins. With a hook that is at least 750 ms.
- A term that began empty gives way to older records.
- With a hook, a holder waits 1 s for a silent heir, and not 400 ms. The new histories showed that with hooks over 0.35 s it went on alone just before the heir's route landed. Two relays with records then fought for the whole cut.

**Cost.** With a hook, requests wait 1 s when an heir dies. Media does not wait. While a cut lasts, the relay with no records still tries the address, ever less often, and each try costs a gap of one hook.
The case then had gaps of at most 0.40 s, 94% of its packets, and no 437.

**Tests.** `a_cut_between_siblings_loses_no_client_however_slow_the_hook` and `a_term_that_began_empty_gives_way_to_one_with_clients` in `core/floating/tests/histories/records.rs`. Each fails without its rule. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/severed.py hook-2`.
