# One word of an expired token ended a call for both pages

Status: mended

**Found by** a tester.

**How it showed.** Testers had a page try an expired token, stepped one relay's clock, and let a page ring beyond its `exp`. Each time both pages were refused, and a token that was minted again was of no use.

**Cause.** The page took any edge's `is_expired` for a refusal of the call, and stored it as its goodbye. A ringing page has no ICE session, so relays could not tell that it had come in time.

**Fix.** It takes two edges. A load that no edge let in says no goodbye, and takes mail only if its party has a record. A socket that was opened in time lets its leg be admitted for ten minutes.

At first only the relay with that socket knew that the page came in time. Now it gives the page the library's proof of joining, which the page shows in the URL of any later socket. Every edge honours it for ten minutes after `exp`.

A page that rang beyond its `exp` was still refused if it was reloaded. It now saves its proofs as it is unloaded (`pagehide`), for a load within 10 s. A late load beside that page has none, so it can neither [send](../call-control/bug-an-expired-token-sends-in-its-second-run.md) nor replace a page that is open. [A crash](bug-a-ringing-tab-that-crashed-was-refused.md) was mended later.

**Tests.** "a page that comes too late…", "a party that has been in the call…" and "a page leaves an edge that has a wrong clock…" in `clients/js/test/joining.test.mjs`; `a_page_that_came_in_time…` in `crates/core/relay/tests/stories/pages.rs`; `a_token_has_expired_only…` and `a_page_that_came_in_time_may_open_another_socket` in `crates/runtime/cli/tests/fleet/pages.rs`.
For the reload, "a page that rings beyond its expiry rings on…" in `joining.test.mjs`, and `pages/after-expiry.mjs reload` among [the findings' cases](../../../tests/outside/findings/README.md).
