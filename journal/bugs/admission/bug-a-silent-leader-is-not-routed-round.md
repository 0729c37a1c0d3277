# A leader that does not answer is never routed round

Status: mended

**Found by** a tester.

**How it showed.** A site's only relay restarted, and rightly waited for voters that it could not reach. No call between two other sites was admitted. With only a leader's second port closed, half were.

**Cause.** A timeout only counts `silences` (`relay/src/edge/admission.rs`), and only a denial makes an edge avoid a site. `Leader::tick` renews `cold_until` while its relay catches up, with its links advertised as up. Each lane picks a leader by its own trunks (`Switch::step`), and a relay that does not lead drops what it is handed.

**Fix.** After 3 s a new call takes a transit site that has not answered for down. If it then has no backup, it asks for one once it is admitted. A first lane that does not lead passes on the requests and refreshes that its other lanes hand it.

**Tests.** `a_new_call_does_without_a_transit_site_whose_leader_does_not_answer` and `calls_are_admitted_and_counted_though_the_second_lane_of_a_leader_hears_nothing`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/no_answer.py waiting` and `relays/no_answer.py lane`.
