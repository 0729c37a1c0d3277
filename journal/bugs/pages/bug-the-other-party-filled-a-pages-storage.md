# The other party could fill a page's storage, and crash its tab

Status: mended

**Found by** a tester.

**How it showed.** A tester sent well-sealed notes with long names, and messages that waited for good. The storage stayed full for later calls, and the tab crashed after 17 minutes.

**Cause.** Only the sender checked any limit.

**Fix.** The receiver checks each message's form and size, keeps 64 cursors, and bounds what waits. Beyond that bound an honest sender's messages are in the mailbox, so they are left there.

**Tests.** `clients/js/test/hostile.test.mjs`.
