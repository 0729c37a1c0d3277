# A join token that leaked later opened the fleet's secrets

Status: mended

**How it showed.** By reading. The documents called the token worthless once `meshline enrol` had stopped. But it still opened a recording of any join, whose answer holds the fleet's secrets.

**Cause.** The answer was sealed with the token alone.

**Fix.** Its key is derived from the token and an ephemeral X25519 exchange.

**Cost.** The exchange has changed, so both commands must be new.

**Test.** `the_token_alone_opens_no_recorded_answer`, in `crates/runtime/daemon/src/fleet/joining/message.rs`.
