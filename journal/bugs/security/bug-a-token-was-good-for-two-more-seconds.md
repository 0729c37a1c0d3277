# A token was good for up to 2 s after it expired

Status: mended

**How it showed.** A caller was admitted 1.8 s after its token's `exp`.

**Cause.** A relay dropped the fraction of its first reading of the wall clock, and ignored later readings that differed by under 2 s. And it honoured a token all through the second that `exp` names.

**Fix.** Each later reading is dated by the start of its second, and one that is ahead is always taken. A token or a ufrag is void from `exp` on (RFC 7519, section 4.1.4). A TURN credential still has its last second, as with coturn.

**What it cost.** Nothing.

**Test.** `a_credential_starts_no_call_from_the_moment_that_it_expires`, in `crates/core/relay/tests/stories/rotation.rs`.
