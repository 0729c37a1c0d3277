# In Firefox, a listener's dialog repeated one message and lost the next

Status: mended

**Found by** a tester.

**How it showed.** A `message` listener called `confirm()` while more messages came. Of 96 that were acknowledged, three came twice and one never.

**Cause.** Firefox runs promises' callbacks within a dialog, so `Inbox.deliver` was entered again. It handed the same message over, and then each level took one from the queue.

**Fix.** It returns at once while a listener runs, and so does the reader of former mail. After a listener it removes only the message that it handed over, and moves no cursor back.

**Tests.** `clients/js/test/dialogs.test.mjs`, and `pages/dialog-repeats.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
