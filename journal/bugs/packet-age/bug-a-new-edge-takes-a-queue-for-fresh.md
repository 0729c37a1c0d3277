# A WebRTC party's media is delivered up to 2 s late when its uplink stalls or slows

Status: mended

**Found by** a tester.

**How it showed.** An uplink held its datagrams for 0.6 to 2 s. The edge dropped what was late, but asked a sibling to bid, which delivered the same queue's packets as fresh: up to 371 in a call, with Chromium too.

**Cause.** `Session::uplink` (`ice/src/session.rs`, `on_media`) is fed only by media that this relay gets, so a new edge takes its first, queued packet for the baseline. `Path::uplink_delay` uses the least of three round trips, and `Uplink::on_echo` only lowers a wait.

**Fix** (`wire/src/uplink.rs`). A packet that follows an echo was sent after that echo's challenge. So a stream that is new to a relay begins as old as that, and the next echo lowers it. That needs no word from the former edge, which may be dead.
An echo no longer forgives the wait of a stream that has been elsewhere since. RTCP counts the queue that the challenges show, as far as audio is overdue.

**What went wrong before.** An attempt that began from the queue which the challenges had shown failed at 2 s: a relay keeps only 16 open, and may have sent none.

**Cost.** A stream that begins long after the last echo loses one round trip of its last mile. So an edge challenges every 40 ms between a handshake and the first stream, for a second at most. A party that does not follow media, such as Firefox, can still lose the start of a stream that begins later while it sends no other.

**Tests.** `nothing_is_late_from_an_uplink_that_…` (three relay stories), and `an_echo_does_not_hide_the_queue_of_a_stream_that_was_elsewhere_meanwhile` (`wire`). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/uplink_late.py`.
