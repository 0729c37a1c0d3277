# An expired token sends and hangs up, if it is run twice with its state

Status: mended

**Found by** a tester.

**How it showed.** A ringing party was run twice after `exp`. Its message was acknowledged, and its hang-up ended the call. Another hung up on `refused`, and both parties were then refused as `expired` with new tokens.

**Cause.** `Caller::close` (`caller/src/ending.rs`) runs in `Closing` too, and gives `control.close` the refusal `Expired`. The checkpoint saves that, and `Control::new` takes it for the party's goodbye. It also takes `closed && slot > 0` to mean that the party was let in and has hung up.

**Fix.** What is said before an edge has let a run in is not yet the party's (`control/outside.rs`). Its goodbye is [saved apart](bug-a-hang-up-while-offline-was-forgotten.md). Its messages are saved with their writers' marks,
and none leaves until a checkpoint no longer has those. A run that collects drops both first. So whatever else a state holds was said in time, and any run may finish it. One that finishes such a goodbye keeps its reason, where at first it ended as `refused` (`clients/last_runs.py hung-up-in-time`).

**Cost.** With a state file, messages that are sent before the first edge answers wait for one more sync.

**Tests.** `what_an_expired_token_says_is_not_sent_…` and `hanging_up_on_hearing_of_an_expiry_spoils_no_later_token` (the caller's stories), and `endings/expired_again.py twice` among [the findings' cases](../../../tests/outside/findings/README.md).
