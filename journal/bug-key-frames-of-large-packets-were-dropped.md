# The library dropped large packets that its edge would have carried

Status: partly mended

**Found by** a tester.

**How it showed.** Video in packets of 1,400 bytes, at 80% of its rate, lost the four frames after each key frame. Beside Opus at 128 kbit/s, video of 64 kbit/s lost 82%.

**Cause.** [An earlier fix](bug-quality-and-over-rate-are-untrue.md) drops a large packet whole if its edge would drop some pieces. It counted only the reservation, but an edge carries 384 kbit/s more as best effort.

**Fix.** `WireCost` keeps a copy of both of the edge's buckets, and tries each piece on it.

**What is left.** For what it carries as best effort, the edge counts pieces, so `over_rate` is higher than the number of such large packets.

**Tests.** `a_key_frame_of_large_packets_is_sent_if_its_edge_would_carry_it` (caller), and `media/key_frames.py`.
