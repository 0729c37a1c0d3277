# A WebRTC party was sent some packets twice

Status: partly mended. Copies still come at a change of edge, and SRTP drops them before the app.

**How it showed.** Copies reached the wire in a video call's first second, after a pause of a relay, and after an edge's failure: 66 in 40 faults.

**Cause.** The last edge's filter had 256 slots, chosen by a hash, so any later packet could push an earlier one out. And each edge has a filter of its own.

**Fix.** The filter keeps every packet's digest for at least 400 ms, after which a copy is late (`ice/src/media.rs`).

**What it cost.** About 1 kB for a party with audio, as before, and up to 10 kB for one with much video.

**What is left.** When an edge dies, what it had not acknowledged is sent again through its successor. It may have died just before it sent such a packet to the party, or just after, and both leave the same traces.
The cure is to send nothing again, or to acknowledge each packet before it is passed on. The first loses all that was sent while the failure was being noticed, and the second delays every packet.
We did neither, since SRTP's replay protection (RFC 3711, section 3.3.2) is mandatory, and no app sees the copy.

**Tests.** `no_packet_is_forgotten_within_its_lifetime_however_many_follow_it`; `known_issue_a_new_edge_repeats_what_the_old_one_had_just_sent`.
