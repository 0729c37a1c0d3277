# Packets are late on a TURN client's second pair, if that has carried any data

Status: mended

**Found by** a tester.

**How it showed.** The second pair had carried three DTLS records. Up to 105 packets came, as much as 1.14 s old. It is what [the fix for second pairs](bug-late-on-a-turn-clients-second-pair.md) left.

**Cause.** `begins_with` (`turn/src/overlay/last_mile.rs`) inherits only if the pair has never sent a challenge.

**Fix** (`turn/src/overlay/last_mile.rs`). As [at a WebRTC edge](../packet-age/bug-a-new-edge-takes-a-queue-for-fresh.md), a stream that is new to a pair begins as old as the last challenge that was answered there.

**Cost.** Such a stream can lose one round trip of the last mile, unless another is flowing beside it. If the client's ICE agent has just stopped for good, it loses 10 s.

**Tests.** `it_also_does_if_that_pair_has_carried_other_data` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/second_credentials.py touched`.
