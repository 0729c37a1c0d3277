# A wall clock that is a little wrong can silence a long link

Status: partly mended. It is the price of [counting a link that is slower one way](bug-late-on-an-uneven-last-mile.md).

**How it showed.** In a story, a link took 250 ms each way, and one relay's wall clock was 200 ms out. Packets in one direction were said to be over 400 ms old. An error of 300 ms or more did no harm, since the link's own delay disproves it.

**Cause.** Relays believe their wall clocks wherever the link's round trip allows it. They can't tell this from right clocks and a link that takes 450 ms one way, where such packets must be dropped.
A clock that drifts, with no time service, passes through this range too. A relay follows no step, so it stays wrong until it is restarted.

**Why the rule stays.** Without it an uneven link delivers late packets, which is a wrong answer. With it a wrong clock costs only paths that are in time by less than its error.

**Fix** (`trunk/src/measure/clock.rs`). Wall clocks are believed only as far as they leave each direction the time that light takes in a vacuum. A link from London to Sydney of 125 ms each way now counts 193 ms at most, and counted up to 250.
That needs the sites' positions in the directory. Like the proof of a base RTT, it trusts them if the round trip allows.

**What it cost.** If the directory puts two sites much too far apart, and their link is also over twice as slow one way as the other, right clocks are disbelieved and packets can be late.
Between London and a Madrid that was given Sydney's position, a way back of 230 ms counted as 193. We kept the fix, since a wrong clock is likelier than those two together.

**What is left.** An error within that range still counts, even after the clock has been set right. So restart a relay whose clock was wrong when it started.

We tried following such a step. The handshake said how far the wall clock had moved from the timestamps, and a relay whose clock was stepped made a new session on each trunk. Ages that were 20 to 200 ms too high were then right within 1 ms.
But each trunk lost a round trip of datagrams in one direction: 4 packets of a call's audio at 72 ms, and 25 at 500 ms. And its peers took the new session for a restart, on which they forget that a relay is draining, and reconsider its WebRTC parties.
That would befall all of a relay's calls at any step, so it was taken out again. A message within the session would avoid both. It needs a new kind of datagram, and was not built.

**Tests.** `a_wrong_wall_clock_makes_no_packet_older_than_light_allows`, `known_issue_wrong_positions_flatter_a_link_that_is_much_slower_one_way` and `known_issue_a_wall_clock_that_is_a_little_wrong_silences_a_long_link`, in `crates/core/trunk/tests/stories/clocks.rs`.
