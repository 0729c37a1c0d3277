# A page whose home site was removed never got its mail

Status: mended

**Found by** a tester.

**How it showed.** A tester removed a site by the runbook. Its page had a good token and three live edges, and got none of its acknowledged messages, and no event.

**Cause.** A relay took a socket only if it was near the token's home, and passed notes only to such relays.

**Fix.** It also takes one if the token names it, as for the library. A page whose home is gone is answered wherever it writes from. One that every edge turns away gets an `error`.

A page's media has [a fix of its own](../webrtc/bug-a-webrtc-credential-of-a-removed-site.md).

**Tests.** `a_page_whose_home_is_not_listed…` in `crates/runtime/cli/tests/fleet/pages.rs`, and `notes_reach_a_page_whose_home_has_been_removed` in `crates/core/relay/tests/stories/pages.rs`.
