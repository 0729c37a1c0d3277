# Changing one relay's lanes ends bare ICE calls that had moved safely

Status: open.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** By lanes.md SIGTERM "moves its calls away", and a WebRTC call ends only "if all its relays change".

**Seen.** `hosts_changes.py lanes` follows that page for one relay of three. The calls live at the heir. When the relay starts, its addresses go back to it, and 2 or 3 of 8 calls by ICE fall silent for good, in 2 runs of 2. Those parties keep to one candidate, as bare pion does. With a plain restart none does. TURN calls live.

**Cause.** `can_stand_in_for` takes the heir off the address's list, so it hands over to a relay whose lanes are at other ports.

**Why it is still open.** A call's lane follows from the number of lanes, and a party of ICE can't be told another port. To keep the address at the old relay would fail every new call there, since credentials already have the new ports.
A cure needs a lane that passes a party's datagrams to another, and a relay that keeps ports open which it no longer has. That was not tried. [The manual](../../../docs/design/lanes.md#changing-a-relays-lanes) now says that these calls end, and how to avoid it.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/hosts_changes.py lanes`.
