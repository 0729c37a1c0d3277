# By ICE over UDP, every packet over the MTU was lost

Status: mended

**Found by** a tester.

**How it showed.** None of 300 packets of 1,500 bytes came with Ethernet's MTU, nor of GStreamer's 1,400 with an MTU of 1,420.

**Cause.** A lane's socket forbids fragments, for its trunks. Stock clients' packets leave by it too.

**Fix.** While a lane sends such packets of over 1,232 bytes, it lets its host and routers fragment them (`net/src/lane_io.rs`).

**What it cost.** Up to six more system calls for a batch that has such a packet.

**On IPv6** no router fragments, so a narrow link beyond the host still lost them. There such packets now follow ICMP's Packet Too Big, and only the first are lost. Trunks still ignore it, and so does AF_XDP.

**Tests.** `a_stock_clients_packet_is_fragmented_and_a_trunks_is_not` and `on_ipv6_a_stock_clients_packet_is_fragmented_once_a_router_has_refused_it` (net). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/large_packets.py ethernet` and `small`.
