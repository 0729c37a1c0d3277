# A stream that begins again a few seconds back may be dropped for up to 10 s

Status: mended

**Found by** a tester, by reading the fix for [resent packets](bug-a-resent-packet-came-again-and-again.md). It was not run.

**How it should show.** A stock sender begins again with the same SSRC, and timestamps under 10 s behind. It is dropped until it passes its old numbers, where it used to lose a second.

**Cause.** Such packets look like delayed copies, so `Stream::lag` takes only a greater step for a new beginning.

**Fix** (`rtp/src/age/history.rs`). A stream keeps four samples for each of its last ten seconds. A packet that has a sample's number with other bytes is no copy, nor is one whose number and timestamp lie on different sides of a sample.
A run with such a packet has begun again once it has kept its pace for 150 ms.

**What it cost.** 330 bytes for each stream. The sender still loses up to 0.5 s, and by ICE its audio a second, at the other party's edge.
One that sends the very same bytes again is dropped until it passes its old numbers, since those are copies. So is one that goes back to before it came to this relay, until it reaches a sample.

**Test.** `a_stream_that_begins_again_a_little_way_back_loses_under_half_a_second` (rtp).
