# A wall clock that is a little wrong can silence a long link

Status: partly mended. It is the price of [counting a link that is slower one way](bug-late-on-an-uneven-last-mile.md).

**How it showed.** In a story, a link took 250 ms each way, and one relay's wall clock was 200 ms out. Packets in one direction were said to be over 400 ms old. An error of 300 ms or more did no harm, since the link's own delay disproves it.

**Cause.** Relays believe their wall clocks wherever the link's round trip allows it. They can't tell this from right clocks and a link that takes 450 ms one way, where such packets must be dropped.
A clock that drifts, with no time service, passes through this range too. A relay follows no step, so it stays wrong until it is restarted.

**Why the rule stays.** Without it an uneven link delivers late packets, which is a wrong answer. With it a wrong clock costs only paths that are in time by less than its error.

**Fix** (`trunk/src/measure/clock.rs`). Wall clocks are believed only as far as they leave each direction the time that light takes in a vacuum. A link from London to Sydney of 125 ms each way now counts 193 ms at most, and counted up to 250.
That needs the sites' positions in the directory. Like the proof of a base RTT, it trusts them if the round trip allows.

**What is left.** An error within that range still counts. A relay could also follow a step of its wall clock, and tell its peers. That has not been tried; restart a relay whose clock was wrong when it started.

**Tests.** `a_wrong_wall_clock_makes_no_packet_older_than_light_allows` and `known_issue_a_wall_clock_that_is_a_little_wrong_silences_a_long_link`, in `crates/core/trunk/tests/stories/clocks.rs`.
