# TURN passed copies of a datagram with two DTLS records, and of a sparse stream

Status: mended

**Found by** a tester.

**How it showed.** An uplink copied six datagrams of two records each, and all came twice. So did RTP with a packet every 2.5 s.

**Cause.** `is_dtls_data` wanted the first record to fill the datagram. That a stream is RTP was forgotten after 2 s.

**Fix.** It walks the records. Once a call has had a handshake of DTLS, or one stream that counts up, all that looks like RTP is taken for it. Remembering that for each stream was not enough: beside audio, a sparse one never had two numbers in memory.

**What it cost.** In such a call, other data that looks like RTP loses its repeats.

**Tests.** `so_is_one_that_has_two_records` and `so_is_one_of_a_sparse_stream` (TURN stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `ages/turn_copies.py two-records` and `sparse`.
