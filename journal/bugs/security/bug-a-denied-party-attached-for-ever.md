# A denied party attached again and again

Status: mended

**How it showed.** In the check from outside, a party that resumed after it was denied collected nothing and recorded no goodbye, so the mailbox went on acknowledging messages for it.
That began when a party that resumes was made to [wait for the other's note](../call-control/bug-old-state-understates-what-was-sent.md).

**Cause.** An edge answers a denied party's note with `Detached`. The party attached again, took the other party to be there, and greeted it, without end. The stories' edge dropped such notes in silence, which hid this.

**Fix.** A denied party ignores `Detached`. The stories' edge now answers as a relay does.

**Cost.** None.

**Test.** `a_party_that_resumes_after_it_was_denied_…` in `crates/core/caller/tests/stories/promise.rs`, and `histories.rs`.
