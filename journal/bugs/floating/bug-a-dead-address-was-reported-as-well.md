# With ufw, or a second network card, a floating address is dead and all says that it is well

Status: open.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

In both cases the relay's own address answers, and its floating address does not. `meshline status` exits with 0 and has no remark. `/readyz` has `meshline-floating: on`, which tells the minting service to give that address to new callers.

| case | host | cause |
|---|---|---|
| `floats.py ufw` | ufw, **with all UDP allowed** | Its `before.rules` drop what is not for an address of the host, before any `ufw allow`. So step 3 of the manual can't be done with ufw's commands |
| `floats.py second-card` | the default route is on a card for management, and `ip rule from OWN-ADDRESS` serves the public one. `routers` is listed | Answers from the floating address match no rule, and leave by the wrong card |

The first was also run with the real `before.rules` of ufw 0.36.2 and iptables. The case has that one rule in nft.

**Mend** (not built):

- Let the minting service send a STUN Binding request to each floating address, and give out only those that answer. That tests the path that clients use, whatever the firewall.
  It can replace `Floats::are_served`, `LONGEST_MOVE` and the header. Have `meshline status` ask the same. An heir's firewall stays untested.
- Add a third rule, `from FLOATING lookup 3481`, whose default route is by the `routers`. That deletes `check_gateways`, and its dump of the main table. The control of `second-card` shows that a rule by source is enough.
- Name the line that ufw needs in `before.rules`, in the manual.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py ufw`, `hosts/floats.py second-card`.
