# A WebRTC user can't be denied

Status: open

**How it shows.** The operator denies a user, whose WebRTC call goes on. Denying the call by its name does end it.

**Cause.** A relay sees only the party's ufrag, which names no user.

**Fix.** Not tried. A second version of the ufrag could carry a hash of the user. Every backend that mints would have to change.

**Test.** `known_issue_a_webrtc_user_is_denied`, in `crates/core/relay/tests/stories/denials.rs`.
