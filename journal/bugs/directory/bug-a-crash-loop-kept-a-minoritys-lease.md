# A relay in a crash loop let its minority keep their lease

Status: mended

**Found by** a tester.

**How it showed.** Two relays of seven were cut off, and one of them was restarted every 1.5 s. The other admitted a denied user 10 s after `deny` had returned.

**Cause.** A relay counted every site to which link state showed a way. The restarting relay never lived long enough to advertise its links as down.

**Fix.** A site counts only if the relay has a working trunk to it, or its own LSA has changed within the time that a publisher allows for noticing a cut (`relay/src/spread.rs`).

**Tests.** `a_minority_loses_its_lease_though_one_of_its_relays_keeps_restarting` (relay). Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/lease_through_restarts.py loop`.
