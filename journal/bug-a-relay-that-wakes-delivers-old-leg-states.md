# A relay that wakes delivers old leg states, and calls keep a stale video limit

Status: open

**Found by** a tester.

**How it showed.** A transit relay was paused for 4 s as narrow downlinks recovered. When it woke, 4 to 8 senders of 12 were told 0 to 570 of 600 kbit/s, and that was still so 45 s later.

**Cause.** `CallLeg::on_leg_state` (`relay/src/edge/contact.rs`) orders states only by epoch, so within one the last to arrive wins. An acknowledged state is never repeated. The same goes for `video`, `stage` and `joint_request`.

**Still to try.** This is untried. Ignore a state with the same edge and epoch and an earlier `version`, at standbys and the rendezvous point too. Drop a signal that is seconds old.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/stale_state.py`.
