# An expired token sends and hangs up, if it is run twice with its state

Status: partly mended

**Found by** a tester.

**How it showed.** A ringing party was run twice after `exp`. Its message was acknowledged, and its hang-up ended the call. Another hung up on `refused`, and both parties were then refused as `expired` with new tokens.

**Cause.** `Caller::close` (`caller/src/ending.rs`) runs in `Closing` too, and gives `control.close` the refusal `Expired`. The checkpoint saves that, and `Control::new` takes it for the party's goodbye. It also takes `closed && slot > 0` to mean that the party was let in and has hung up.

**Fix.** A hang-up does nothing once the party has been refused as `expired`.

**Still to try,** for a hang-up that comes before the refusal. This is untried. Don't save a goodbye while `outside`, or save that it was said from there, and drop it when the run is refused.

**Tests.** `hanging_up_on_hearing_of_an_expiry_spoils_no_later_token` (caller). Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired_again.py twice`.
