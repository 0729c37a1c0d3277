# A WebRTC party could not be denied by the user of its second credential

Status: mended

**Found by** a tester.

**How it showed.** A party came back with a credential for another user, or one that now named a user. Its media went on for 40 s after that user's denial.

**Cause.** The edge judged by the claims of the leg's first credential.

**Fix.** The agent remembers each user whose credential the leg has shown, and tells the edge when one is denied. Judging only the latest would let an old check undo the denial.

**Tests.** `a_webrtc_user_who_came_with_a_second_credential_is_denied` (relay).
