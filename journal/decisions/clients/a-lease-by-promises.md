# A lease by promises

Code: `core/floating/promises.rs`. [The design](../../../docs/design/floating-addresses.md#the-lease) has the rules.

## The problem

[A router that dropped or policed the probes](../../bugs/floating/bug-dropped-probes-silenced-every-call.md) silenced every call at a site's floating addresses, though both relays were well and clients reached them.
The probes were the only source of a lease, and the reports and records passed the same router.

## Options

| option | result |
|---|---|
| A holder that is not connected goes on alone | No. That is just what a holder with a cut cable sees, while its heir takes over |
| The heir's promise is enough | No. A third relay could get the lease in 40 ms in which the policer lets its probes through |
| **A promise from every sibling, sent by the host's own routes** | Chosen |

A sibling that promises forgets its probes, so any lease of its own begins at least 40 ms later. That is what a returned probe proves, so the horizon and the floors stay as they are.
To get a lease that has lapsed, the holder needs promises for a whole lease, and its heir's word that it has not served.

An heir promises only if it has lost a loop of its own in the last 300 ms. Otherwise a holder that had lost only its router would keep the address from a sound heir.

A holder that gets the lease by promises claims once, blindly. Its heir may have turned the router in a moment when the policer let it.

## What it assumes

[The title](floating-addresses.md#a-router-that-is-silent) was made because no rule may ask "all the others" unless they agree on who those are. This rule does ask.
So two relays could hold the lease if a removed relay still claims the address, its former siblings have forgotten it, and the routers drop the holder's probes while they pass its own. A stranger that began empty has none of the holder's calls.
We took that over silence for one fault. The histories have removals, restarts and policers together, and have not shown it.

## Results

In the histories a third of the faults are routers that drop 30 to 100% of the relays' datagrams, among all the older faults. The direct way fails with a relay's cable, and with a filter.

4,800 such histories broke no promise. Nor did 4,800 of the older kind, in which a holder with a cut also asks for promises.

On real processes the first build mended nothing: the gaps were still 6 s. The promises went to the probes' port, and the tester's router is a Linux bridge, which applies its filter to what it switches too. A layer-3 switch may do the same, so they now go to UDP 3480.

With all probes dropped, or limited to 200 a second, the longest gap was then 0.05 s, as at the relay's own address.

A report has two more fields. Nothing is sent directly while the probes come back.
