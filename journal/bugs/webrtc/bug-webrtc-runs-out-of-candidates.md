# A bare browser runs out of candidates

Status: no fix is possible in a relay

**How it showed.** One relay at a time was down for 20 to 40 s. After the last of the credential's candidates the call ended, with every other relay
up.

**Cause.** A browser gives up a candidate that has not answered for 15 s, and never checks it again.

**Fix.** Only the page can give a browser a candidate: whatever a relay sends from a forgotten address is discarded, and a dead host's address can't
answer. `clients/js` adds forgotten candidates again, so pages that use it are not affected.

**Test.** `known_issue_a_bare_browser_outlives_long_outages_of_all_its_candidates_in_turn` in `crates/testing/sim/tests/found/webrtc_recovery.rs`. For
pages, the first case of `clients/js/test/calls.test.mjs`.
