# In a site of more than four relays, two leaders admit calls to a full link

Status: mended

**Found by** a tester.

**How it showed.** The leader and the next in rank lost each other. Three more calls were admitted to a full link, and the first five lost 6 to 9% of their video. A leader that nobody had heard for 8 s did the same. That case, `unheard`, has not shown in five runs since leaders advertise a link without gateways as down. Why was not traced.

**Cause.** `Rivals::announce` (`relay/src/leader/rivals.rs`) needs a far gateway as its witness, and `on_leading` tells only gateways, so a leader that is no gateway neither tells nor hears. One that still hears probes never starts over (`Relay::handle_waited`), and returns with a table that has expired.

**Fix.** A leader without a far gateway announces itself to one of its site's, which tells both leaders or passes it on. A rival's list of tight ledgers no longer replaces that of the leader which a relay follows. Nothing was changed for `unheard`.

**Tests.** `a_second_leader_that_is_no_gateway_admits_nothing_to_a_full_link`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/does_not_fit.py split 6`.
