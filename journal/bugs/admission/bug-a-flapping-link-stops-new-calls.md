# A link that flaps stops new calls on its site's other links

Status: mended

**Found by** a tester.

**How it showed.** One link was down and up for 0.8 s each. On another, which was 51% reserved, 0 to 5 calls of 10 were admitted. If the first stayed down, all were.

**Cause.** `Priority::on_link_change` (`relay/src/leader/priority.rs`) restarts `HOLD_DOWN` for the whole site at every change of any link.

**Fix.** A link that changed less than 2.4 s ago, and has no primaries, starts no hold-down for the others.

**Tests.** `a_link_that_flaps_stops_no_new_calls_on_one_that_is_half_full`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/no_answer.py link`.
