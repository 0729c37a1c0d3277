# Four dead relays at a hub stop every new call at the other sites

Status: open

**Found by** a tester.

**How it showed.** Four of a hub's eight relays died, and 16 voters of 20 ran and were connected. All relays of the other sites failed `/readyz`, and refused every call. It came with [the fix for parts of a large site](bug-part-of-a-large-site-kept-its-lease.md).

**Cause.** `is_measured` (`relay/src/spread.rs`) assumes that the lost relays are the gateways of every link.

**Still to try.** This is untried. Have the leader advertise a link as unmeasured when it hears none of its gateways, and delete the guess.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/leases.py hub`.
