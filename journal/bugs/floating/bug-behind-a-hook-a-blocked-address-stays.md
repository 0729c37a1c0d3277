# Behind a hook, an address stays at a host whose firewall drops it

Status: mended.

**Found by** a tester of the fixes to floating addresses, on real processes.

**How it showed.** One host's firewall began to drop the UDP for floating addresses. `status` named the firewall, and for that case the manual says "Meanwhile a sibling holds it, if one can".
With a hook the address stayed, though its heir was ready, and its call was silent for the whole 45 s that were judged, in both runs. On an Ethernet segment the address moved after about 2 s.

**Cause.** `Driver::set_blocked` tells the protocol nothing if there is a hook. Only a holder can be tested there, so the relay would get the address back at once.

**Fix.** The relay hands the address over all the same, and its verdict stands for a minute. That doubles each time, up to about an hour. Each new try costs the calls there some 2.5 s if the firewall still drops them.

**Tests.** `an_address_leaves_a_host_whose_firewall_drops_it_and_comes_back_when_that_is_mended` in `core/floating/tests/histories/records.rs` has the move. Only the case has the hook. Among the findings' cases: `heirs/blocked.py hook`.
