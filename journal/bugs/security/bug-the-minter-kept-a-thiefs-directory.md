# The minting service kept a thief's directory after its key was replaced

Status: mended

**How it showed.** A stolen publisher's key published serial 1,000,000,000. The fleet was recovered with a new key and serial 50. Until it was restarted, the service still named the thief's address, and minted for a denied user. No release had the fault.

**Cause.** It read the new `publisher.pub`, but took no directory below the serial that it held.

**Fix.** A new `publisher.pub` drops the directory, as a restart does. Its admin URLs are still asked until another is held. In an ordinary rotation that happens in the same round, so no request is refused.
Keeping the old directory until then was rejected: after a theft, that may be never.

**Cost.** A wrong `publisher.pub` now gives 503 at once, and not at the next start. Where only the file is followed, copy the new directory before the new key.

**Test.** `a_thiefs_directory_is_dropped_with_the_key_that_signed_it`, in `crates/runtime/cli/tests/fleet/minter.rs`.
