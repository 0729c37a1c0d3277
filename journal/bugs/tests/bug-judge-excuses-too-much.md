# The simulator's judge excuses more than the promises allow

Status: mended

**How it showed.** Of 3,338 library seeds that passed at `84367a9`, 146 had a call that was unusable outside the window of the fault that hit it,
most often with its video held low. In 18, under half of the audio came a second after a failure.

**Cause.** A call that any fault hit was never judged for promise 4. Any one packet ended a gap.

**Fix for promise 4.** A fault excuses a call that it hits only while it is in force, and for 3 s after. Before and after that the call is judged like any other, as if all had gone well in between. A `clock` or store fault excuses nothing.
Two allowances remain:
- A sender may be held to a lower video rate for 3 s longer, while links and callers wait out their hold-down times. Without that, ten more pinned worlds fail; in them the full rate is back within 4.7 s of the fault's end.
- A drain lasts until its relay has left, which can take 3.8 s however soon it is undone. That was why `drained-to-nowhere` was said to break promise 4: its calls were hit by the relay's exit, and one began while the relay took no callers.

**What that uncovered.** These pinned worlds broke promise 4. Those that still do are listed in `promises/known-issues.txt`:

| world | what happens |
|---|---|
| `last-mile-taken-for-a-queue` | 3 s after a site's only relay is back, its callers return and overfill a thin link. [That is mended](../admission/bug-video-resumed-without-a-grant.md) |
| `asks-out-of-order` | a gap of 380 ms on a full link, 3.1 s after that link stopped losing 27%. It has since passed, by a change of timing alone |
| `away-from-a-full-home` | a call [goes home to a full site](../admission/bug-calls-return-to-a-full-relay.md) before any fault |

**Fix for promise 1.** A [trickle](../../../docs/test/reports.md#words) of audio for a second breaks it too. Video is still judged by its gaps alone, since it may be cut to the minimum.
So is audio on a path of 350 ms or more, where jitter alone makes packets late, and which has [its own entry](../packet-age/bug-silent-on-a-path-just-in-time.md).
That uncovered [estimates that were far too low for the audio](../congestion/bug-deep-queue.md), and [a caller that went back and forth between two edges](../failover/bug-a-caller-flapped-between-two-edges.md).

**Tests.** In `crates/testing/check/tests/judge/admission.rs`: `a_call_is_judged_again_long_after_the_fault_that_hit_it`, `a_call_is_judged_before_the_fault_that_hits_it_too`,
`a_call_that_was_hit_may_lose_as_much_outside_the_fault_as_any_other`, `a_drain_lasts_until_its_relay_has_left`, `a_step_of_a_clock_excuses_nothing` and `one_packet_a_second_is_no_recovery`.
