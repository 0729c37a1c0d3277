# With ufw, or a second network card, a floating address is dead and all says that it is well

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

In both cases the relay's own address answers, and its floating address does not. `meshline status` exits with 0 and has no remark. `/readyz` has `meshline-floating: on`, which tells the minting service to give that address to new callers.

| case | host | cause |
|---|---|---|
| `floats.py ufw` | ufw, **with all UDP allowed** | Its `before.rules` drop what is not for an address of the host, before any `ufw allow`. So step 3 of the manual can't be done with ufw's commands |
| `floats.py second-card` | the default route is on a card for management, and `ip rule from OWN-ADDRESS` serves the public one. `routers` is listed | Answers from the floating address match no rule, and leave by the wrong card |

The first was also run with the real `before.rules` of ufw 0.36.2 and iptables. The case has that one rule in nft.

The known issue that nothing notices an *heir's* firewall is the same bug.

**Fix, for the second card.** The relay copies each rule that selects the host's own address, for each floating one. The address then works.
The report proposed a table whose default route is by the `routers`. With VRRP those are the routers' own addresses, of which one may be down, so we kept to the host's own routes.

**Fix, for firewalls.** Twice a second a relay sends each sibling two STUN indications at TURN's port, to the sibling's MAC address: one for the sibling's own IP address, and one for the floating one. A connected socket that shares TURN's port gets just those.
If five in a row come only to the host's own address, `status` names the firewall and exits with 1. The relay becomes the last choice as holder and as heir, and `/readyz` says `off` while it must still hold the address.

The report proposed that the minting service ask each address. That tests no heir, and a minting service need not have a path to the relays' UDP ports.

**What is left.** The relay can't make ufw pass the address, so the manual has the line for `before.rules`. Only TURN's port is tested. A firewall that trusts the site's own hosts passes the test. With a hook only the holder is tested, since such a network may forward by IP address alone.

**Tests.** `tests/stacks/floating_operator` blocks one address at its heir, and adds a rule by source. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py ufw`, `hosts/floats.py second-card`.
