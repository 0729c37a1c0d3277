# An IPv6 address that is added to a floating address is dead until the next move

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "For both families, write `192.0.2.101+2001:db8::101`", then publish, and "The minting service now gives them out" (floating-addresses.md).

**Seen.** `hosts_changes.py add-ipv6`: `status` says `holds 198.51.100.100+2001:db8:1::100` and that all is ready. TURN does not answer at the IPv6 address, and an Allocate for IPv6 at the first gets 508. With both from the start, both work.

**Cause.** `Address::follow` takes the new `Floating`, but the term's `Served::floating` and `Sockets::second_ip` keep the old one (`daemon/src/turn/floating.rs`). Replacing the second address should be the same.

**The tester proposed:** Update them on `News::Listed`.

**Fix.** As proposed (`FloatingServers::list`). Allocations at an IPv6 address that is replaced end with it.

**Tests.** `a_server_follows_the_ipv6_address_of_its_floating_one`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/hosts_changes.py add-ipv6`.
