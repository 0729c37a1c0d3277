# A relay that had lost the other relays kept its callers, in silence

Status: mended

**How it showed.** A relay was cut off from all other relays, while callers still reached it. Its calls were silent for the whole fault, and ended after a minute, and `/readyz` said ready.
Cuts from only its siblings, only the other sites, or in one direction gave gaps of 2 s or more. No fault of the lab or the simulator could do this, since `isolate` cuts callers off too.

**Cause.** A caller moved only when its own edge was silent or lossy. A gateway handed packets to a sibling only once its trunks were down, after 2 s. And a relay had one way to each sibling.

**Fix.** A relay with a silent trunk probes others as witnesses, and tells its callers if it has lost them all ([the rules](../../history/paths-and-hops-in-full.md#an-edge-that-has-lost-the-other-relays)).
They move to a relay that still answers, and `/readyz` fails. A gateway whose link is cut, although its site says that the link works, hands its packets to another.
A packet for a sibling that has been given up goes by way of a third.

**What it cost.** A new message to callers, `Isolated`, which older ones ignore. One probe to each sibling when a trunk stays silent for 40 ms and none has answered since.
The last running relay of a site of more than four sends its callers to another site, and the last of a whole fleet of more than two is not ready.

**Test.** The fault `sever`, in `sim/tests/recovery/severed.rs`. `meshline sim sweep --severed` broke promise 1 in 26 of its first 60 seeds before, and in none of its first 200 after.
