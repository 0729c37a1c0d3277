# A promise that was left over stopped every denial in a slow fleet

Status: mended

**Found by** a tester.

**How it showed.** A tester interrupted one command in a fleet that took ten seconds to ask. Each later one said that somebody else might be publishing.

**Cause.** A first attempt always gave way to such a promise, and there was no time left for a second.

**Fix.** The survey's time counts as having given way, and a second attempt is always made.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_promise_that_is_left_over_stops_no_denial_…`.
