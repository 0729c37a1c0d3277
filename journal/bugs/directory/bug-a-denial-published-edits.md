# `deny` published edits that were not ready

Status: mended

**Found by** a tester.

**How it showed.** A tester ran `meshline fleet` twice before the first start, drafted `lanes = 2`, and denied a user. The fleet got the edit, and no relay was ready.

**Cause.** If the operator's file was ahead of the fleet, `deny` sent all of it.

**Fix.** An amendment is made in the fleet's directory, or in a file that is ahead and is exactly as it was signed. Otherwise it is refused.

**Tests.** In `cli/tests/fleet/amending.rs`: `a_denial_publishes_no_edit_in_a_fleet_that_was_written_twice`.
