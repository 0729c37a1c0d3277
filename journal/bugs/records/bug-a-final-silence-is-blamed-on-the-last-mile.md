# A silence that lasts until the hang-up is blamed on the listener's last mile

Status: mended

**Found by** a tester.

**How it showed.** The only link failed in one direction, or the sender died. The listener hung up 6 s later. Every record blamed its last mile, with `is_hit` false, so `MeshlineFailuresAreFelt` misses the worst calls.

**Cause.** Only the library notes a silence at the end (`Caller::close`). The edges' meters don't (`close_history`, `relay/src/edge/history.rs`), so `blame` sees all the harm arise after the last edge.

**Fix.** The party says how long its final silence was, since a meter can't tell that from a mute. Its edge notes as much of it as had begun there. The sender's edge notes how long that had been silent. The overlay is blamed only if the sender was still sending, and the sender only if it vanished: a tester saw a first fix blame the overlay for a sender that was muted, or had hung up. A final silence that is blamed on the overlay makes the call `is_hit`.

**Formats.** The list of numbers in which a party reports its meter has an eleventh, which earlier relays ignore.

**Tests.** In `relay/tests/stories/records.rs`: the two `a_silence_until_the_end_…`. Among [the findings' cases](../../../tests/outside/findings/README.md): `upkeep/blame_for_a_silence_until_the_end.py link` and `sender`.
