# A call that is admitted as a fault begins is degraded by it

Status: no fix is possible

**How it shows.** A link narrows just as calls are granted it. They were not yet on it, so the fault is not counted as hitting them, but their video is as bad as if it had.

**Why there is no fix.** Take two runs that are the same until the link narrows in one of them. No relay can tell them apart until something has crossed the link and been answered, which takes a round trip.
So a call that is admitted in that time is admitted in both runs, unless it is refused in both, with capacity to spare. Asking again only moves the blind spell ([what was tried](../../decisions/admission/calls-admitted-into-a-failure.md)).

**What is done.** A new call also sends on its backup for 1.5 s. A call that is well elsewhere no longer moves onto a link whose gateway suspects congestion. Promise 1 applies to these calls as to any.
The world `admitted-as-its-edge-fails` is pinned again. Whether it passes depends on its timing, so it is expected to fail on one of many seeds.

**Tests.** `known_issue_a_call_that_is_admitted_as_its_link_narrows_is_degraded` and `known_issue_a_call_that_is_admitted_as_its_edge_fails_is_degraded`, in `sim/tests/found/admission.rs`.
