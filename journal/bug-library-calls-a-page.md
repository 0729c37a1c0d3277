# The library is acknowledged for messages that a page can't read

Status: open

**How it showed.** One party used the library and the other `clients/js`, which the documents rule out. The library's message was acknowledged by the
mailbox, and the page said nothing.

**Cause.** The two seal their messages differently, and a credential does not say which of them a call uses.

**Fix.** So far the page reports an error, and never ends as settled. The cure, not yet tried, is to name the kind of client in the token and to
refuse the other.

**Test.** `known_issue_a_page_can_not_read_what_the_library_stored` in `clients/js/test/control.test.mjs`.
