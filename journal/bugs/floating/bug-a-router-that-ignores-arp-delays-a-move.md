# Behind a router that ignores gratuitous ARP, a move takes 23 s

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

**Seen.** If the router ignores gratuitous ARP, the address moves after 23 s. The call went on then.

**Cause.** A claim was only a gratuitous ARP request, so such a router learnt of a move when its entry grew old.

**Fix.** A claim now also asks each router for its address, in an ordinary request from the floating address. A router notes who asks (RFC 826). If one ignores that too, `status` says that the routers do not send the address here.

The report's other small fault, that systemd-networkd deletes the relay's rules, is met by giving them the protocol `kernel`. That was not tried with systemd-networkd itself.

**Tests.** `tests/stacks/floating_operator` kills a relay behind such a router. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py no-gratuitous-arp`.
