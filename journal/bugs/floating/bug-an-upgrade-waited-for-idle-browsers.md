# An upgrade still waits for browsers at floating addresses, and the site has no heir meanwhile

Status: mended.

**Found by** a tester of a coturn app's move, by the manual, in 0.3.0. [The report](../../experiments/moving-a-coturn-app-by-the-manual.md) has the method.

`upgrade.py idle-tcp`

The changelog says "Upgrades no longer wait for such clients". But the minting service and the manual's snippet both list TCP at the relay's own address, and Chromium keeps those allocations, unused, through the call.

With one Chromium call by UDP at paris/0's floating address, I sent SIGTERM to **paris/1, which carried nothing.** After 150 s it still waited, with 0 callers and two idle TCP connections. It exited when the browser closed. Each browser is given two relays, so a real relay should wait for its longest call, or the whole hour.

A stopping relay is no heir. When I then killed paris/0, **the call ended, though paris/1 ran.** In a site of two, that window lasts for the whole upgrade. The log says only `draining`, and `status` does not say what it waits for. `MeshlineRelayDown` fired, for which the runbook says "Start it".

**Cause:** `Turn::drain` (`daemon/src/turn/mod.rs:181`) waits until no allocation is left.
**Fix (not tried):** count only allocations that have lately relayed more than ICE's checks. Failing that, keep a waiting relay fit as an heir (`!node.is_stopping()` in `floating/mod.rs`), and correct the changelog.

**Fix.** A relay that stops waits only 30 s for an allocation that has never carried anything but STUN, if its client uses ICE or is on TCP. That time is for a call that is ringing.
One that has carried data once is waited for however silent it is, since its call may be on hold. So is an unused one on UDP without ICE, whose client would not notice its loss.
A relay that waits is also still an heir, as the last choice.

**Cost.** A call that rings for over 30 s after SIGTERM loses that server, and uses its other one.

**Tests.** `a_relay_that_stops_waits_for_an_allocation_in_use_and_not_for_a_spare_one`. Among [the findings' cases](../../../tests/outside/findings/README.md): `by-hand/upgrade.py idle-tcp`.
