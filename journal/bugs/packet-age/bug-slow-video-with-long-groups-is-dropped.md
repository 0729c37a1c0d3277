# Slow video with long runs of B-frames is dropped as late, by TURN without ICE

Status: open

**Found by** [a whole run of the findings' cases](../../experiments/the-whole-suites-after-0-2-0.md).

**How it showed.** A TURN client without ICE sent only video, at 5 frames a second, with each eighth frame ahead of the seven before it. With no fault it lost 76%, in two runs of two, and its server counted them in `turn_late_dropped_total`.
**0.2.0 loses none.** Nor do clients that use ICE, or groups of three frames.

**Cause,** not confirmed. The frame that is sent ahead makes those behind it seem up to 1.6 s old. Such a client echoes nothing, and [a wait is now forgiven only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md).

**Fix.** None has been tried.

**Tests.** The case `stock/mixed_counts.py slow GROUP=8` fails. It used to pass, so it is not marked as expected to fail.
