# A WebRTC user could not be denied

Status: mended

**How it showed.** The operator denied a user, and was told that this was in force. The user's WebRTC call went on.

**Cause.** A relay sees only the party's ufrag, which named no user.

**Fix.** [Version 2 of the ufrag](../../../docs/use/webrtc.md#the-credential) carries a hash of the token's `sub`, under the password's HMAC. `meshline mint` and the example backends make it whenever there is a `sub`.

**What it cost.** Twelve more characters in each check. A backend that still mints version 1 names no user, and older relays refuse version 2.

**Test.** `a_webrtc_user_is_denied`, in `crates/core/relay/tests/stories/denials.rs`.
