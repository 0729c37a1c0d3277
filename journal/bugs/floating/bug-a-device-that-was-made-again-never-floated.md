# After `ifdown` and `ifup` of a VLAN, bond or bridge, a relay never floats again

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

`floats.py device-again`. The heir's device is deleted and made again, with the same name and addresses. (It is a veth here.) After 30 s the relay is `ready` and its trunks are up, but it says "No such device".
Its sibling is killed, and **the call ends.** `status` shows both relays as holding all four addresses, among its warnings. A change that is rolled through a site would do this to every relay.

**Cause.** `Segment::open` reads the device's index once.

**Fix.** Each round of upkeep finds the device that has the relay's address, and binds the packet socket to it. That does nothing if it is bound there already. If the name has changed, the rules for the old one are deleted.

**Tests.** `tests/stacks/floating_operator` makes a host's device again. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py device-again`.
