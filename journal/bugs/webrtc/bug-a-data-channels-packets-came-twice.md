# A data channel's packets came twice, and up to a second old

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** A link took 850 ms for a second, and calls by ICE went round it. 45 packets came twice. After pauses of 0.8 s, hundreds came late.

**Cause.** All DTLS could live for 1 s, which is meant for handshakes. An edge remembers packets only for the deadline.

**Fix.** A data channel's packets have the deadline of media.

**What it cost.** SCTP sends again what is dropped.

**What is left.** A handshake's packet still lives for 1 s, and may come twice. Custody covers only media, so by the code two relays may each send one packet of DTLS around a failover. That was seen once under load, 549 ms old, but 24 worlds of overlapping faults show no such copy. DTLS rejects them.
Its edge drops a copy however late, once both ends have sent media or data (`rtp/src/handshake.rs`). Until then it [must pass](bug-a-retransmitted-handshake-never-passed.md): werift and a sidecar retransmit those very bytes, and no relay knows whether the first arrived.

**Tests.** `a_data_channels_packet_has_the_lifetime_of_media_and_a_handshakes_a_longer_one` and `nor_one_of_a_data_channel` (relay stories). For handshakes: `a_late_copy_of_a_finished_handshakes_packet_is_dropped`. Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/data_twice.py twice` and `late`.

**Closed** as a true limit: [what is not media](../../decisions/testing/twelve-limits.md#what-is-not-media).
