# Calls were admitted, and then every packet was dropped as late

Status: mended.

**How it showed.** Two parties with last miles of 100 ms were admitted. Each packet took 237 ms, and all were dropped. Neither app was told.

**Cause.** A receiver drops a packet by the most that its age can be. Admission and routing went by its likely delay.

**Fix.** They go by the same bound.

- Each edge tells the other what its party's last mile adds to the bound, in each direction, with the margins for that kind of client (`relay/src/edge/contact.rs`).
- A last mile's first sample can be far too slow, as when a handshake falls back to TLS. That refused one such call in twenty, so a slow last mile is measured again while the call waits, and the other edge is told of a fall.
- A link is advertised with its clock error, beyond 8 ms (`relay/src/gateway.rs`).
- A new call needs a path whose bound is at most 380 ms, or it is refused as `unreachable`. An admitted call counts as late beyond that, and leaves for any quicker path (`routing/src/planner`).
- When all media has been dropped as late for a second, the library says `interrupted`, with the new reason `late`.

**What it cost.** Calls whose bound is between 380 and 399 ms are refused, though some would have been heard. The edges' message and the ticket have one more field.

**Tests.** `calls_over_slow_last_miles_are_heard_or_else_refused` (pinned worlds); `the_app_is_told_when_all_media_is_dropped_as_late_and_when_it_is_heard_again` (caller stories);
`a_slow_first_round_trip_does_not_refuse_a_call` (relay stories).
