# A denied WebRTC party returned on another credential of its leg

Status: no fix is possible for what is left. A relay can't deny a party by a credential that it has not seen.

**Found by** a tester.

**How it showed.** A party showed a credential that named its user, and then one that named nobody. Seven seconds after that user's denial its media was back. After 18 other users' credentials it did not stop at all.

**Cause.** What a party had shown was forgotten with its session, which the denial ends, and only 16 users were kept.

**Fix** (`ice/src/denials.rs`). A relay refuses all that such a party had shown, [but not its successor's](bug-a-denial-locks-out-a-successor.md), for as long as the denial stands. A credential for yet another user, or with a later expiry, is admitted, so the backend can give the place to someone else.
No user is forgotten: a session refuses credentials for more than 1,024.

**What is left.** The party holds a credential that is not denied. That works at a relay which had no session with both when the denial came, or has restarted since.
There it looks just like the credential's rightful holder. A longer or a shared memory would not close that way in, since the party need never show the credential that names its user. Denying the call stops it.

**Tried.** Refusing every nameless credential while any user is denied passes the test below, and the other stories of denials. It was not kept: one denial would then refuse every anonymous WebRTC call, and stop admitted ones from moving.
A setting for that would guard only backends that name their users already. The minting service gives no nameless credential.

**Tests** (relay stories). `a_denied_webrtc_user_does_not_return_with_another_credential_that_she_has_shown`.
`a_denied_webrtc_user_whose_credential_does_not_name_her_is_stopped_by_a_denial_of_her_call` shows what is left.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
