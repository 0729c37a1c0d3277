# In a site of more than four relays, two leaders admit calls to a full link

Status: open

**Found by** a tester.

**How it showed.** The leader and the next in rank lost each other. Three more calls were admitted to a full link, and the first five lost 6 to 9% of their video. A leader that nobody had heard for 8 s did the same. That case, `unheard`, has not shown in five runs since leaders advertise a link without gateways as down. Why was not traced.

**Cause.** `Rivals::announce` (`relay/src/leader/rivals.rs`) needs a far gateway as its witness, and `on_leading` tells only gateways, so a leader that is no gateway neither tells nor hears. One that still hears probes never starts over (`Relay::handle_waited`), and returns with a table that has expired.

**Still to try.** This is untried. A relay that gets `Tight` or `Deltas` from a sibling that is not its leader tells both. A leader announces itself through a gateway, and starts over if no sibling has acknowledged anything for `ISOLATED_AFTER`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/does_not_fit.py split 6`.
