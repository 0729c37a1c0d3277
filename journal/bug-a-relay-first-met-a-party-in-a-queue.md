# Packets are late through a relay that first met their sender during a queue

Status: open

**Found by** a tester.

**How it showed.** Two relays restarted while a WebRTC sender's uplink took 1 s. That drained, and seconds later it took 0.7 s. In 5 runs of 11, up to 7 packets came 0.7 s old. With random queues and crashes, 32 once came up to 1.34 s old.

**Cause** (by reading). At the restarted relay `Path::shortest` includes the queue, so a stream begins with no wait above it. Later echoes lower `shortest`, but the stream's waits are not raised by as much. It then returns behind a smaller queue, and seems fresh.

**Fix, not tried.** When `shortest` falls, add as much to the waits of every stream (`wire/src/uplink.rs`). The next echo caps them. TURN's `LastMile::on_echo` has the same shape.

**Tests.** Among [the findings' cases](../tests/outside/findings/README.md): `stock/streams.py born-in-queue`, which is expected to fail.
