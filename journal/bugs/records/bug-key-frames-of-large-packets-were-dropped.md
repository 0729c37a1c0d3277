# The library dropped large packets that its edge would have carried

Status: no fix is possible for what is left

**Found by** a tester.

**How it showed.** Video in packets of 1,400 bytes, at 80% of its rate, lost the four frames after each key frame. Beside Opus at 128 kbit/s, video of 64 kbit/s lost 82%.

**Cause.** [An earlier fix](bug-quality-and-over-rate-are-untrue.md) drops a large packet whole if its edge would drop some pieces. It counted only the reservation, but an edge carries 384 kbit/s more as best effort.

**Fix.** `WireCost` keeps a copy of both of the edge's buckets, and tries each piece on it.

The edge counted the pieces of what it carried as best effort, so `over_rate` was too high. It now counts a packet once, and knows its last piece because that is never full.

**What is left.** Pieces that expire on a narrow uplink are divided by the size of the latest packet, and a last piece that is lost or overtaken miscounts one packet. An earlier library's packets that exactly fill their pieces are counted as one. No test shows this.

**Tests.** `a_key_frame_of_large_packets_is_sent_if_its_edge_would_carry_it` (caller), `a_large_packet_that_is_over_the_rate_is_counted_once` (relay), and `media/key_frames.py`.

**Closed** as a true limit: [counters that are estimates](../../decisions/testing/twelve-limits.md#counters-that-are-estimates).
