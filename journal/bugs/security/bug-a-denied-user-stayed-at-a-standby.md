# A denied WebRTC user stayed in her call, at a standby that had only heard of her address

Status: mended

**Found by** a tester.

**How it showed.** Eve checked only her edge, and the leg's next user checked every candidate. Eve changed her port, was denied, and then sent to the standby. She was heard, and heard the other party, for good.

**Cause.** The edge's `Moved` gave the standby her address and her streams, but not her name. The standby had seen only the other user's credential, so the denial did not concern it.

**Fix** (`ice/src/denials.rs`). `Moved` names the users that the edge has seen, and the reader counts them as shown. It ignores one that names a denied user.

**Cost.** One more field, which earlier relays neither send nor read. A party that has shown more than 16 users is known at a new address only by its checks.

**Tests.** `a_denied_user_does_not_stay_at_a_standby_that_has_only_heard_of_her_address` (relay stories). Among [the findings' cases](../../../tests/outside/findings/README.md): `stock/hearsay.py`.
