# A queue on the way in made a trunk spin, and send a probe at every turn

Status: mended

**How it showed.** In a random test, 50 of 150 seeds had a host that asked for over 20,000 turns in a tenth of a second. One relay sent its sibling 26,661 probes in 12 s, on a narrowed link.

**Cause.** When an acknowledgement is overdue, `Liveness::review` stores a time to probe and a time for the verdict. A datagram that was held up in a queue can then show that it is not overdue after all. `review` returned early, and left those times in place after they had passed.

**Fix.** That early return forgets them.

**Cost.** None known. It changes the timing of probes on congested paths.

**Test.** `a_trunk_sleeps_while_an_answer_is_held_up_in_a_queue` and `a_trunk_sends_few_probes_while_an_answer_is_held_up_in_a_queue`, in `crates/core/trunk/tests/stories/silence.rs`.
