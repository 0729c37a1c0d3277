# A leader that does not answer is never routed round

Status: open

**Found by** a tester.

**How it showed.** A site's only relay restarted, and rightly waited for voters that it could not reach. No call between two other sites was admitted. With only a leader's second port closed, half were.

**Cause.** A timeout only counts `silences` (`relay/src/edge/admission.rs`), and only a denial makes an edge avoid a site. `Leader::tick` renews `cold_until` while its relay catches up, with its links advertised as up. Each lane picks a leader by its own trunks (`Switch::step`), and a relay that does not lead drops what it is handed.

**Still to try.** This is untried. After two timeouts avoid that transit site, or admit without that backup. A leader that can't grant should deny. A relay that is handed a leader's signal should pass it on from its first lane.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/no_answer.py waiting` and `relays/no_answer.py lane`.
