# A wall clock that is a little wrong can silence a long link

Status: mended once the clock is set right. Until then no fix is possible. It is the price of [counting a link that is slower one way](bug-late-on-an-uneven-last-mile.md).

**How it showed.** In a story, a link took 250 ms each way, and one relay's wall clock was 200 ms out. Packets in one direction were said to be over 400 ms old. An error of 300 ms or more did no harm, since the link's own delay disproves it.

**Cause.** Relays believe their wall clocks wherever the link's round trip allows it. They can't tell this from right clocks and a link that takes 450 ms one way, where such packets must be dropped.
A clock that drifts, with no time service, passes through this range too. And a relay followed no step, so it stayed wrong until it was restarted.

**Why the rule stays.** Without it an uneven link delivers late packets, which is a wrong answer. With it a wrong clock costs only paths that are in time by less than its error.

**Fix** (`trunk/src/measure/clock.rs`). Wall clocks are believed only as far as they leave each direction the time that light takes in a vacuum. A link from London to Sydney of 125 ms each way now counts 193 ms at most, and counted up to 250.
That needs the sites' positions in the directory. Like the proof of a base RTT, it trusts them if the round trip allows.

A relay also measures each second how far its wall clock has been stepped, and tells each peer inside their session, once a second while the trunk sends anything. Both then go by the clocks as they are now.
If the link disproves those, they go by the clocks as they were at the start, so a step far from the right time loses nothing.
We had first tried a new handshake at each step. That lost a round trip of datagrams on each trunk, and peers took it for a restart.

**What it cost.** A relay whose clock has been stepped by 1 ms or more sends 34 more bytes a second on each busy trunk. Older relays ignore them. A right clock that is stepped a little wrong is now believed, as one that began so always was.
Such a step did no harm before. Now it can shut new calls out of a long link, and make packets late on an uneven one. Relays read the same as if a wrong clock had been set right, on a link whose delays differ by the step.
They could take the older of the two ages, but then no correction would end a silence. We follow the step, since a time service steps a clock towards the right time.
An older relay tells of no step. So if its clock and a newer peer's are stepped together, the newer takes them to differ until both are upgraded.

If the directory puts two sites much too far apart, and their link is also over twice as slow one way as the other, right clocks are disbelieved and packets can be late.
Between London and a Madrid that was given Sydney's position, a way back of 230 ms counted as 193. We kept the fix, since a wrong clock is likelier than those two together.

**What is left, and why no fix is possible.** Take a link of 125 ms each way, with one clock 105 ms out, and a link of 20 ms one way and 230 back, with right clocks. Relays read the same clocks at the same events in both, so they must act alike.

- While a clock is wrong within what light allows, the error counts. To ignore it would deliver late packets on an uneven link.
- Beyond that, only the sites' positions decide between those two worlds, and wrong positions decide wrongly. No exchange can check a position whose distance the round trip allows. Keep them right to about 1,000 km, which is 3 ms.

**Tests.** `a_wall_clock_that_is_set_right_ends_the_silence_of_a_long_link`, `wall_clocks_that_agree_before_or_after_a_step_show_which_way_a_link_is_slower`, `no_series_of_steps_outlasts_the_last_or_makes_an_age_too_low`, `a_wrong_wall_clock_makes_no_packet_older_than_light_allows`, `known_issue_a_clock_that_is_set_a_little_wrong_flatters_an_uneven_link`, `known_issue_wrong_positions_flatter_a_link_that_is_much_slower_one_way` and `known_issue_a_wall_clock_that_is_a_little_wrong_silences_a_long_link`, in `crates/core/trunk/tests/stories/clocks.rs`.
`it_measures_a_step_of_the_wall_clock` is in `daemon/src/clock.rs`.
