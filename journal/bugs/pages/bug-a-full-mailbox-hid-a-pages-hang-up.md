# A full mailbox hid a page's hang-up

Status: mended

**Found by** looking for [the library's bug](../call-control/bug-a-full-mailbox-hides-a-hang-up.md) in pages.

**How it showed.** In virtual time, a page hung up after a message for which the mailbox had no room. The other party came later, and rang on.

**Cause.** The hang-up was recorded only with the last message.

**Fix.** After 20 s without room, and without the other page, a summary records the hang-up. It needs no quota. The messages count as `unacknowledged`.

**Cost.** None.

**Test.** "a page that leaves with messages for which the mailbox has no room…" in `clients/js/test/joining.test.mjs`.
