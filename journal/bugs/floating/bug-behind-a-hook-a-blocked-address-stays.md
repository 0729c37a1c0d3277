# Behind a hook, an address stays at a host whose firewall drops it

Status: open.

**Found by** a tester of the fixes to floating addresses, on real processes.

**How it showed.** One host's firewall began to drop the UDP for floating addresses. `status` named the firewall, and for that case the manual says "Meanwhile a sibling holds it, if one can".
With a hook the address stayed, though its heir was ready, and its call was silent for the whole 45 s that were judged, in both runs. On an Ethernet segment the address moved after about 2 s.

**Cause.** `Driver::set_blocked` tells the protocol nothing if there is a hook. Only a holder can be tested there, so the relay would get the address back at once.

**A possible fix.** Hand the address over all the same, and remember the verdict. The relay can try again after a wait that doubles, or when it is restarted.

**Test.** Among the findings' cases: `heirs/blocked.py hook`.
