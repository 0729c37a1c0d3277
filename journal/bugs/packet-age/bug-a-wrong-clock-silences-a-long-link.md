# A wall clock that is a little wrong can silence a long link

Status: no fix is possible that keeps the second promise. It is the price of [counting a link that is slower one way](bug-late-on-an-uneven-last-mile.md).

**How it shows.** In a story, a link takes 250 ms each way, and one relay's wall clock is 200 ms out. Packets in one direction are said to be over 400 ms old. An error of 300 ms or more does no harm, since the link's own delay disproves it.

**Cause.** Relays believe their wall clocks wherever the link's round trip allows it. They can't tell this from right clocks and a link that takes 450 ms one way, where such packets must be dropped.
A clock that drifts, with no time service, passes through this range too.

**Why the rule stays.** Without it an uneven link delivers late packets, which is a wrong answer. With it a wrong clock costs only paths that are in time by less than its error.

**What we tried.** Two fixes were built, and both [delivered packets late](bug-late-after-a-clock-was-stepped.md). So they were undone.

- Relays went by their clocks as they are now, so that setting one right ended the silence. But they read just the same when a right clock is set wrong, on a link whose delays differ by the step.
- Clocks were believed only as far as they left each direction the time that light takes. But a link of 125 ms each way with one clock 105 ms out reads just like one of 20 ms and 230 with right clocks.
  Only the sites' positions decide between those, and no exchange can check a position whose distance the round trip allows.

To forget the earlier reading after some time would only put those late packets off, so that was not built.

**What to do.** Set the clock right, and then restart its relay. [The runbook](../../../docs/operate/runbook.md#a-clock-was-wrong) says when no restart is needed.

**Tests** (`crates/core/trunk/tests/stories/clocks.rs`). `a_wall_clock_that_is_set_right_and_a_restart_end_the_silence_of_a_long_link`, `known_issue_a_wall_clock_that_is_a_little_wrong_silences_a_long_link`,
`known_issue_a_wall_clock_that_is_set_right_does_not_end_the_silence_of_a_long_link` and `known_issue_a_wrong_wall_clock_makes_packets_older_than_light_allows`.
