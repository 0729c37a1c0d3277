# A change that was not confirmed could not be undone

Status: mended

**Found by** a tester.

**How it showed.** A tester put the old contents back after a `publish` that was in force and not confirmed. Each try failed with "somebody else may be publishing".

**Cause.** The file was then exactly the older signed one, so it kept its version, which nobody could promise.

**Fix.** A version is kept only if the fleet has no newer one.

**Tests.** In `cli/tests/fleet/amending.rs`: `a_change_that_is_not_confirmed_can_be_undone`.
