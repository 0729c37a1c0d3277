# A link that flaps stops new calls on its site's other links

Status: open

**Found by** a tester.

**How it showed.** One link was down and up for 0.8 s each. On another, which was 51% reserved, 0 to 5 calls of 10 were admitted. If the first stayed down, all were.

**Cause.** `Priority::on_link_change` (`relay/src/leader/priority.rs`) restarts `HOLD_DOWN` for the whole site at every change of any link.

**Still to try.** This is untried. Hold down only for the failure of a link that had reservations.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/no_answer.py link`.
