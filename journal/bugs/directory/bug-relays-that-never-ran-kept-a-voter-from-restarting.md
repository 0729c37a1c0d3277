# Relays that had never run kept a voter from restarting

Status: mended

**Found by** a seeded random test.

**How it showed.** In the random test of two operators, a voter that was restarted stayed `starting`, with good trunks to both others. Twelve hosts at each of two sites had joined, and none had been started.

**Cause.** Those hosts had all the places of gateways, so the voters' trunks were stand-ins. The relay told its replica of its neighbours only at the start and with each directory, so it asked nobody over those trunks.

**Fix.** It looks four times a second, with the lease, and tells the replica of any change.

**Tests.** In `cli/tests/fleet/procedures.rs`: `many_relays_that_have_never_run_stop_no_voter_from_restarting`.
