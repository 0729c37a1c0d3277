# The library was acknowledged for messages that a page can't read

Status: mended

**How it showed.** One party used the library and the other `clients/js`, which the documents rule out. The library's message was acknowledged by the
mailbox, and the page said nothing.

**Cause.** The two seal their messages differently, and a credential did not say which of them a call uses. The mailbox acknowledges before the receiver has come, so only the token can say.

**Fix.** A call of pages has the claim `pages` in both tokens. The library refuses such a token, and a page refuses any other, both before they send anything.
So the two are never in one call. A holder who tries the wrong client gets an error, and the mail waits for the right one.

**What it cost.** A backend must add the claim for pages (`--pages`), and must know the kind of client when it mints.

**Tests.** `the_library_does_not_join_a_call_of_web_pages` (sdk); "a page does not join a call whose other party may use the library" in `clients/js/test/control.test.mjs`.
