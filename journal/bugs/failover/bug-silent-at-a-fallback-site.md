# Callers with slow last miles turned to a site from which they were not heard

Status: mended.

**How it showed.** Calls from London to New York had last miles of 72 ms. London's only relay died, and its callers turned to Paris, by which their packets took 275 ms.
Every packet was dropped as late from then on. By New York itself they would have been heard.

**Cause.** A fallback site would do if packets took at most 290 ms by it. But receivers drop by [a bound in which last miles count twice](../admission/bug-admitted-into-silence.md), and that was about 420 ms.

**Fix.** A fallback site must also keep that bound within 380 ms, or the caller is told of a quicker one (`routing/src/planner/fallback_site.rs`).

**What it cost.** Nothing for calls whose last miles and margins add 90 ms or less. Others may attach farther from home.

**Test.** `a_caller_with_a_slow_last_mile_turns_to_a_site_from_which_it_is_heard` (pinned worlds).
