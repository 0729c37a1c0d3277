# A WebRTC party is sent packets twice as its edge changes

Status: open

**Found by** a tester.

**How it showed.** The sender's uplink repeated each packet 100 ms later. At a drain of the receiver's edge, 5 came twice, and at a crash 2 or 3.

**Cause.** Copies are dropped only at the last edge (`ice/src/downlink.rs`), whose `recent` does not move with the party.

**Still to try.** This is untried. Drop copies at the sender's edge too, with a `RecentPackets` in `Session::on_media`, as a change of its own.

**Tried.** It held in stories as part of [an attempt](bug-a-new-edge-takes-a-queue-for-fresh.md) that was left out for other reasons.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `stock/webrtc_copies.py drain` and `stock/webrtc_copies.py crash`.
