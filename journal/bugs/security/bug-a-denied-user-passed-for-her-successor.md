# A denied user stayed in her call as her successor

Status: mended

**Found by** a tester.

**How it showed.** Ada connected with her own credential for Eve's leg, sent no audio, and left. Eve was denied, and went on sending. She was heard, and heard the other party, for good.

**Cause.** [The fix that spares a successor](bug-a-denial-locks-out-a-successor.md) forgot Eve's address, but not her audio. Her next packet looked like a NAT's rebinding, and the new address was given Ada's name.

**Fix** (`ice/src/denials.rs`). Only a check gives an address a user. A denial keeps only the addresses that have another user, and forgets where the audio had got to. That session then takes no address from another relay's word, since an edge may hear of the denial later.

**Cost.** If a NAT moves such a successor just before the denial, or later and its edge then dies, it waits for its next check.

**Tests.** `a_denied_users_audio_does_not_pass_for_her_successors_at_a_new_address` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/streams.py denied-stays`.
