# A relay that returned with an old directory served denied users

Status: mended

**How it showed.** A user was denied while a relay was down. It returned while its neighbours were paused or cut off, and admitted that user after 2 s, and through TURN and WebSockets at once.
One that had missed a new publisher's key did so for good, among healthy neighbours.

**Cause.** Two seconds of silence counted as being up to date, and only the lanes waited at all.

**Fix.** [No timeout starts service](../../../docs/operate/directory.md#after-a-start). A relay needs two serving witnesses, or answers from most voters, which may be starting too. TURN and WebSockets wait with the lanes.

**What it cost.** Half a fleet, or less, no longer comes up by itself. In a fleet of two, a relay that restarts while the other is dead waits for it, or for the operator to remove it.

**Tests.** `cli/tests/fleet/returning.rs`, and `a_site_that_restarts_and_hears_only_itself_waits_however_long_that_lasts` in the relay's stories.
