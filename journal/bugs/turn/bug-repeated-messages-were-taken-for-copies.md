# A TURN client's repeated messages were taken for copies

Status: mended

**How it showed.** A client sent five messages of MessagePack through TURN: "go", "no", "no", "go", "go", each with its player's name. Three arrived.

**Cause.** The [dropping of copies](../packet-age/bug-an-overtaken-packet-was-taken-for-new.md) took data for RTP if it began as RTP does, and two packets agreed in the bytes of the SSRC and differed in those of the sequence number. Small arrays and maps of MessagePack or CBOR begin so, and their text does the rest.

**Fix** (`turn/src/overlay/copies.rs`). A stream counts as RTP only if, in the last second, one packet's number was one more than that of the packet before it. RTP's own receivers tell it that way (RFC 3550, A.1).

**Cost.** A copy is passed on in a stream that has had no two numbers in a row for a second. A format that begins as RTP does and also counts up in its third and fourth bytes can't be told from it, and still loses a message that it repeats exactly within a second.

**Tests.** `so_may_messages_that_differ_where_rtp_has_its_number` (TURN stories) fails without the fix. `a_copy_is_dropped_though_the_packet_before_it_was_lost` shows that loss does not let copies through.
