# One user's false signatures shut out all new WebRTC calls

Status: mended. It came with [signed ufrags](bug-a-thiefs-calls-outlive-its-removal.md).

**How it showed.** In a story, a user had the credentials of 600 calls, and sent each relay one check a second for each leg, with a false signature. No other WebRTC call connected.

**Cause.** A password does not cover the signature, so its owner can send a false one. After 1,000 of those in a second a lane verified no more, and the same credentials served again in the next second.

**Fix** (`ice/src/signatures.rs`). A lane remembers the legs that have sent a false signature, and gives those a ration of their own. So each credential counts against other users only once.

**What it cost.** A lane may verify 2,000 false signatures a second, and keeps a few MB for those legs. It forgets them all at 100,000, so a user with as many credentials can still do this. A thief can mint those.

**Test.** `a_user_with_many_credentials_keeps_nobody_from_having_a_signature_verified`, in `crates/core/relay/tests/stories/stolen.rs`.
