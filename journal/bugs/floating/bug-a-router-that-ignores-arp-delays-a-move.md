# Behind a router that ignores gratuitous ARP, a move takes 23 s

Status: open.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

**Seen.** If the router ignores gratuitous ARP, the address moves after 23 s. The call went on then.

**Proposed fix.** Say so in the manual. Also sending an ordinary request for the router, from the floating address, may help.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py no-gratuitous-arp`.
