# One empty packet from a caller crashed a relay

Status: mended

**How it showed.** The two parties of one video call killed both relays of a site: "removal index (is 0) should be < len (is 0)".

**Cause.** A packet for a WebRTC party is queued without its kind byte, so it can be empty. If that party had left when the packet's turn came, the packet was taken for an embedded party's, and its first byte was removed.

**Fix.** A packet is delivered to an embedded party only if there is such a party and the packet has a kind.

**Cost.** None.

**Test.** `crates/core/relay/tests/stories/empty_packet.rs`.
