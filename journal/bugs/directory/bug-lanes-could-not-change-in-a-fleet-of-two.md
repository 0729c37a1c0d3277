# The runbook could not change lanes in a fleet of two

Status: mended, in the runbook

**Found by** a tester.

**How it showed.** A tester stopped the relay, as the runbook said, and `publish` then had one voter of two.

**Cause.** The procedure did not allow for a fleet that needs that relay's vote.

**Fix.** There it publishes first, and then restarts the relay. The program is unchanged.

**Tests.** In `cli/tests/fleet/procedures.rs`: `in_a_fleet_of_two_new_lanes_are_published_before_their_relay_stops`.
