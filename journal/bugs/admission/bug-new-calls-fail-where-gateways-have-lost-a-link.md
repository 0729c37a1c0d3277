# New calls fail where several gateways have lost a link

Status: mended.

**Found by** a tester of the fixes to forwarding and admission, on real processes.

**How it showed.** Of two sites, London had two relays and Paris four. Three of Paris's lost their way to London. Calls between the sites were then placed, one at a time.
In two runs of 12 calls, one and two were not heard within 8 s, and most others took over a second. With nothing cut each took at most 0.3 s. With two of three relays lost, one of 12 failed.
0.3.0 failed four of 12. Calls that were already admitted go on since `b363fb30`.

**Cause,** by reading. `leave_to_another_gateway` tells the other gateways of the loss only when it has a packet of media, and they believe that for 500 ms. A new call has only signals.
So a signal can be passed to another gateway that has lost the link. That one may not pass it on, and two sites have no detour.

**Fix.** A gateway gives the notice for signals too (`8a785c4e`). All 12 calls were then heard within 0.2 s.

**Test.** Among the findings' cases: `gateways/new_calls.py 2,4 0,1,3`.
