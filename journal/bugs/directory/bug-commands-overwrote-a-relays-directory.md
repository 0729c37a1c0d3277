# `meshline fleet` and `join` overwrote a relay's directory with an older one

Status: mended

**Found by** a tester.

**How it showed.** A tester ran relays from their folders, had a colleague deny a user, and ran either command again. After a restart the user was admitted.

**Cause.** Neither looked at the copy that it replaced. `join` also took any directory of one relay for confirmed.

**Fix.** A copy is replaced only by a newer one, unless it is a draft or the fleet's first. A join is the first only if it makes the fleet.

**Tests.** In `cli/tests/fleet/amending.rs`: `no_command_puts_an_older_directory_in_the_place_of_a_relays_own`.
