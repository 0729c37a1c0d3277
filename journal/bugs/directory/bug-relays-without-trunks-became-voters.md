# Relays without trunks became voters

Status: mended

**Found by** a tester.

**How it showed.** A tester joined five hosts whose UDP port was closed to a fleet of three. That fleet then refused every call.

**Cause.** Any relay that answered a ballot over HTTP became a voter, but a lease counts voters by trunks.

**Fix.** A relay becomes a voter only if it has caught up, and holds the newest directory.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_relay_becomes_a_voter_only_once_it_reaches_the_others`.
