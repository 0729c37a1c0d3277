# A relay that wakes delivers old leg states, and calls keep a stale video limit

Status: mended

**Found by** a tester.

**How it showed.** A transit relay was paused for 4 s as narrow downlinks recovered. When it woke, 4 to 8 senders of 12 were told 0 to 570 of 600 kbit/s, and that was still so 45 s later.

**Cause.** `CallLeg::on_leg_state` (`relay/src/edge/contact.rs`) orders states only by epoch, so within one the last to arrive wins. An acknowledged state is never repeated. The same goes for `video`, `stage` and `joint_request`.

**Fix.** States of one edge and epoch are ordered by their `version` (`LegState::is_before`), at edges, standbys and the rendezvous point.

**Tests.** `a_state_that_was_held_up_is_before_the_later_ones_of_its_edge` (relay), and `relays/stale_state.py`.
