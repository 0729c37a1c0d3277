# Bugs: Floating

## Open

- [Changing one relay's lanes ends bare ICE calls that had moved safely](bug-a-change-of-lanes-ended-bare-calls.md)
- [A TURN call that is under 2 s old loses more when its address moves](bug-a-young-turn-call-loses-more-in-a-move.md)

## Partly mended

- [With a hook that takes over a second, a cut between siblings loses allocations](bug-a-cut-with-a-slow-hook-loses-allocations.md)

## Mended

- [A relay that dies as its address comes back loses every call, though a living sibling had them all](bug-a-crash-at-a-homecoming-lost-every-call.md)
- [With ufw, or a second network card, a floating address is dead and all says that it is well](bug-a-dead-address-was-reported-as-well.md)
- [After `ifdown` and `ifup` of a VLAN, bond or bridge, a relay never floats again](bug-a-device-that-was-made-again-never-floated.md)
- [While a site is drained, its addresses have no heir](bug-a-drained-site-had-no-heirs.md)
- [Moving an address to another relay's line can end all its calls](bug-a-move-to-another-line-ended-all-calls.md)
- [A restart renews an allocation's day](bug-a-restart-renewed-an-allocations-day.md)
- [Behind a router that ignores gratuitous ARP, a move takes 23 s](bug-a-router-that-ignores-arp-delays-a-move.md)
- [A stall of 45 ms moves floating addresses](bug-a-stall-of-45-ms-moved-addresses.md)
- [An IPv6 address that is added to a floating address is dead until the next move](bug-an-added-ipv6-address-was-dead.md)
- [Nothing names a floating address of another network](bug-an-address-of-another-network-was-not-named.md)
- [An allocation with about 30 calls gets no answer to its requests](bug-an-allocation-of-many-calls-got-no-answer.md)
- [Following the relay's own advice crashes it](bug-an-empty-range-of-ports-crashed-a-relay.md)
- [With a hook, a cut between two siblings gives two holders, and the empty one can win](bug-an-empty-term-won-after-a-cut.md)
- [An heir adopts all its TURN clients in one turn](bug-an-heir-adopts-all-clients-in-one-turn.md)
- [An heir gives one relayed port to two users, and each gets the other's call](bug-an-heir-gave-one-port-to-two-users.md)
- [After a move, a vanished client's port is sent its call again, and for pion without end](bug-an-heir-sent-a-call-to-a-vanished-client.md)
- [An upgrade still waits for browsers at floating addresses, and the site has no heir meanwhile](bug-an-upgrade-waited-for-idle-browsers.md)
- [Behind a hook, an address stays at a host whose firewall drops it](bug-behind-a-hook-a-blocked-address-stays.md)
- [Clients of a floating address get 508 below its quota](bug-clients-got-508-below-the-quota.md)
- [If the router drops or polices the probes, every call at the site's floating addresses goes silent](bug-dropped-probes-silenced-every-call.md)
- [At a floating address, TURN loses large IPv4 packets on a narrow path](bug-large-packets-were-lost-on-a-narrow-path.md)
- [After a move, packets that were late at the holder pass at the heir](bug-late-packets-passed-at-the-heir.md)
- [Ordinary clients can turn failover off, and keep a relay from starting](bug-many-routes-turned-failover-off.md)
- [One wrong floating address keeps a whole site from starting again, even after it is mended](bug-one-wrong-address-kept-a-site-down.md)
- [A werift call by TURN ends ten minutes after it began, if its address has moved](bug-werift-fell-silent-after-a-move.md)

<!-- Written by scripts/journal_index.py. -->
