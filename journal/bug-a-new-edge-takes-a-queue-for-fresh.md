# A stock client's media is delivered up to 2 s late when its uplink stalls or slows

Status: open

**Found by** a tester.

**How it showed.** An uplink held its datagrams for 0.6 to 2 s. The edge dropped what was late, but asked a sibling to bid, which delivered the same queue's packets as fresh: up to 371 in a call, with Chromium too.

**Cause.** `Session::uplink` (`ice/src/session.rs`, `on_media`) is fed only by media that this relay gets, so a new edge takes its first, queued packet for the baseline. `Path::uplink_delay` uses the least of three round trips, and `Uplink::on_echo` only lowers a wait. In TURN, `LastMile` belongs to a `Pair`, and not to the allocation.

**Still to try.** This is untried. Start a new stream's wait from the latest echo, or from the age of an open challenge, or pass the old edge's baseline on in its `Lead`. In TURN, share what is known of the uplink among an allocation's pairs.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/uplink_late.py slower`, `stock/uplink_late.py step`, `stock/uplink_late.py stall`, `stock/uplink_late.py crash`, `stock/uplink_late.py chromium-slower` and `stock/uplink_late.py turn-second-pair`.
