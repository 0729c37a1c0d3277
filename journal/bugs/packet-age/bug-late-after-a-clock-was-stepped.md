# Packets were late after a right clock was stepped, or with a wrong position

Status: mended, but for [clocks that were wrong when the trunk began](bug-late-on-an-uneven-last-mile.md), and [a small step of one that has drifted far](bug-late-after-many-right-steps.md)

**How it showed.** In a story, one way of a link was 200 ms longer, and a right wall clock was stepped by 100 ms. Packets of 246 ms were said to be 147 ms old.
In another, the directory gave Madrid the position of Sydney, and the way back to London took 230 ms. Packets of 240 ms were said to be 206 ms old, though both clocks were right.

**Cause.** Both came from our fixes for [a wrong clock that silences a link](bug-a-wrong-clock-silences-a-long-link.md). Relays believed every step, and they believed positions over clocks. Each chose the lower of two ages that nothing can decide between.

**Fix** (`trunk/src/measure/clock.rs`). The higher age counts. A trunk goes by the wall clocks as they are now, and also as they were when it first found them to agree, which is usually as their relays started.
Positions no longer limit what the clocks say.

A relay still measures each second how far its wall clock has been stepped, and tells each peer inside their session. So a clock that was far out at the start counts once it is set right.
We had first tried a new handshake at each step. That lost a round trip of datagrams on each trunk, and peers took it for a restart.

**What it cost.** A clock that was a little wrong as its relay started, or has drifted since, overstates ages until that relay is restarted, even once it has been stepped right. A wrong clock can make London to Sydney count 250 ms, where the limit was 193.
A relay whose clock has been stepped by 1 ms or more sends 34 more bytes a second on each busy trunk. Older relays ignore them, and tell of no step. So if the clocks of an older relay and a newer one are stepped together, the newer takes them to differ until both are upgraded.

A clock that is wrong now, and was wrong at first too, is [the case that has no fix](bug-late-on-an-uneven-last-mile.md). We count it so even if it was right for a while in between, or only before the trunk began.
To go by every reading that the clocks have ever had would mend that. But two clocks are never stepped at the same instant, so each correction of a fleet's time would then silence long links until its relays were restarted.

One idea was not built, and is untested. A new trunk could compare its bounds with those of the old trunk to the same relay, and take over when the clocks first agreed.
That might mend the case of a clock that was right only before the trunk began. But a restart would then have to be told from a new trunk, or it would no longer end a silence.

**Tests** (`crates/core/trunk/tests/stories/clocks.rs`). `a_clock_that_is_set_a_little_wrong_does_not_flatter_an_uneven_link`, `wrong_positions_do_not_flatter_a_link_that_is_much_slower_one_way`,
`wall_clocks_that_agree_before_or_after_a_step_show_which_way_a_link_is_slower`, `no_series_of_steps_outlasts_the_last_or_makes_an_age_too_low` and `a_disproved_clock_that_was_right_only_before_this_session_flatters_nothing`, since [such a clock now counts for the worst](bug-late-on-an-uneven-last-mile.md#a-clock-that-is-far-out).
`it_measures_a_step_of_the_wall_clock` is in `daemon/src/clock.rs`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
