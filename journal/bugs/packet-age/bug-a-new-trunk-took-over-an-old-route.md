# A new trunk corrected its clock for a route that had ended

Status: mended, but for [a clock that is only a little wrong](bug-late-on-an-uneven-last-mile.md#a-clock-that-is-far-out). One that is far out now counts for the worst, which covers what is left below.

**How it showed.** In random stories of a link's route changing while its relays restart, ages were too low by up to 139 ms: in 82 of 600 with wrong wall clocks, and in none of 600 with right ones.
For example, one direction was 140 ms longer. A relay restarted, and then only the other direction was longer, by 30 ms.

**Cause.** A new trunk [takes over the rise](bug-silent-after-a-longer-route.md) of each direction from an older one. If its own round trip was shorter, it took the difference off both, and if that was longer it took the rise as it was. But another route can be longer in either direction.

**Fix** (`trunk/src/measure/longer_route.rs`). A rise carries the last steady round trip of its route. A new trunk takes it over only if its own bounds, from all its samples, are within 5 ms of that.

That fix had a bug of its own. The rise on offer was the largest of any trunk to the site, and a trunk to a dead relay keeps that of a route long gone. The new trunk refused it, and its ages were then 150 ms too high in a story.
Now the trunk that was heard last says which route is meant (`trunk/src/endpoint/base_rtt.rs`).

**What it cost.** The relays' handshake has one more field, and a rise from a relay that does not send it is ignored. If a link goes from one long route to another while no trunk watches, all that it has above its base RTT counts in both directions, for up to a day.

**What is left.** 9 of those stories still fail. In each, one direction shrank by just what the other grew, while no trunk watched. The new trunk then sees exactly what it would if nothing had changed, since it knows nothing of the other relay's clock.
We tried taking over no rise at all. That mends them, but after any restart it made ages 190 ms too high on a route that had grown by that much, which silences it. The late packets need a wrong clock, such a change, a new trunk and a path near the limit together.

One idea was not built, and is untested. A relay's timestamps begin as its wall clock's, so a clock that stays wrong by the same amount keeps its offset across a restart. A new trunk could compare its bounds with the old trunk's, and take a shift for a changed route.
It can't be sound across a restart. A clock that was set meanwhile shifts the bounds in just the same way, and that is how an operator ends [a wrong clock's silence](bug-a-wrong-clock-silences-a-long-link.md). And a clock that was set by as much as the route changed shifts nothing.

**Tests** (trunk stories). `a_new_session_takes_over_no_rise_of_a_route_that_has_ended`, `a_new_session_takes_over_a_rise_that_was_measured_late`, `a_new_session_takes_over_the_rise_of_a_live_trunk_and_not_of_a_dead_one`, and `a_route_that_changes_between_two_sessions_and_keeps_its_rtt_flatters_nothing`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
