# Packets were delivered late behind two full links that grew longer

Status: mended

**How it showed.** On seed 2 of `joined-behind-a-full-link`, a call between library callers was delivered 3 packets that were over 400 ms old. One of 12 seeds showed it, and none of 18 with shorter tokens. Since the later changes of timing it is far rarer.
A site's only relay is restarted while both of its links are congested, and each is made about 180 ms longer. The call's party is away at the far site, and then goes home.

**Cause.** When a link's route grows longer, a trunk corrects its later samples by that rise. It took the rise to have ended only if its bounds on the clocks came closer than the base RTT.
A trunk that began on an already longer route has loose bounds, so the rise could end unseen. It then went on correcting for it, and ages were too low by as much: 24 ms in the seed that was traced.

**Fix** (`trunk/src/measure/longer_route.rs`). Corrected bounds never come closer than they were when the rise was measured.

**Cost.** Bounds that were loose then stay loose until the route is short again, so ages are too high by that much for longer.

**Tests.** `a_route_that_was_long_at_first_then_longer_and_then_short_flatters_nothing` (trunk stories) was 39 ms out without the fix.
`a_call_that_begins_behind_a_full_link_which_then_grows_longer_gets_nothing_late` in `crates/testing/sim/tests/found/clock_offset.rs` runs the four seeds that have shown it.
