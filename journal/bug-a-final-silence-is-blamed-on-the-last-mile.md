# A silence that lasts until the hang-up is blamed on the listener's last mile

Status: open

**Found by** a tester.

**How it showed.** The only link failed in one direction, or the sender died. The listener hung up 6 s later. Every record blamed its last mile, with `is_hit` false, so `MeshlineFailuresAreFelt` misses the worst calls.

**Cause.** Only the library notes a silence at the end (`Caller::close`). The edges' meters don't (`close_history`, `relay/src/edge/history.rs`), so `blame` sees all the harm arise after the last edge.

**Still to try.** This is untried. Each edge notes the time since its own last packet when the party reports a final silence.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/blame_for_a_silence_until_the_end.py link` and `upkeep/blame_for_a_silence_until_the_end.py sender`.
