# At a floating address, TURN loses large IPv4 packets on a narrow path

Status: mended.

**Found by** a tester of what relays assume about hosts and networks, in 0.3.0. [The report](../../experiments/what-relays-assume-about-hosts.md) has the method.

`floats.py large-packets`. A client is behind a link of MTU 1280, as with many VPNs. A peer sends it 100 packets of 1,300 bytes.

| server | packets that came |
|---|---|
| a floating address | **0** |
| the same relay's own address | 99 |
| coturn | 99 |
| a floating address, patched | 100 |

With GStreamer's video and MTU 1420 (WireGuard), the narrow side decoded 70 and 88 frames in two runs, where the other side had 106 and 100. At the relay's own address it had 101 of 105. aiortc was little hurt.
Packets that leave in one batch seem to pass. Browsers' media fits in 1280, so this is mainly about servers and gateways. IPv6 held in one run.

**Cause.** TURN's sockets keep Linux's default, which sets "don't fragment" and waits for ICMP. That ICMP goes to the floating address, and `net/src/segment/delivery.rs` delivers only UDP on IPv4.
The same fault was mended for ICE (`bug-packets-over-the-mtu-were-lost.md`), and returned here.

**The tester proposed:** Set `IP_PMTUDISC_OMIT` on the listener and on relayed sockets (`daemon/src/turn/sockets.rs`). It is in the patch, and it also keeps those sockets from filling the cache of [that finding](../../bugs/floating/bug-many-routes-turned-failover-off.md).

**Fix.** As proposed, on the listener and on every relayed socket. Routers then fragment such packets.

**Tests.** `turns_sockets_let_routers_fragment`. Among [the findings' cases](../../../tests/outside/findings/README.md): `hosts/floats.py large-packets`.
