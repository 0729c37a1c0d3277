# An upgraded web app does not collect the mail of its earlier pages

Status: mended, for a page that has kept its storage or had been given nothing

**Found by** a tester.

**How it showed.** A tester left acknowledged messages with the package of `84367a9`, and upgraded the fleet and then the app. `join` threw for the receiver's token. With a token that was minted again, the mail could not be read.

**Cause.** That package numbered and framed its fragments differently, and its tokens lack the claim `pages`. This one has no reader for them.

**Fix.** `join` takes a token of that time, and `control/former.js` reads that mail before any other, from where the earlier package's storage had come.
No log can follow its numbers, so such a call goes on as if it had no mailbox, and ends unsettled. An upgraded relay also gave that package false errors when it put a fragment again. It now makes the claim that it used to.

**What is left** is [as for the library](../call-control/bug-parties-of-two-versions.md). That package recorded nothing in the mailbox, so a page without storage reads from the first fragment. It is handed that mail again, with the same `id`, or stops with an error where fragments had gone directly.
Pages of the two packages can't talk to each other, and an earlier one that hears a later one ends as `state-lost`. What the earlier one had not had acknowledged is not carried over.

**Tests.** "a page collects the mail of the package of 84367a9…" and "upgraded pages talk on…" in `clients/js/test/joining.test.mjs`; `a_page_of_the_former_package…` in `crates/runtime/cli/tests/fleet/pages.rs`; `procedures/upgraded-pages.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
Tests of the limit: "a page that is upgraded without its storage is handed all the former mail, and ends unsettled" in `joining.test.mjs`.

**Closed** as a true limit: [old programs](../../decisions/testing/twelve-limits.md#old-programs).
