# Mail that a backup brought back reached a page after later messages

Status: no fix is possible for what is left. The order is mended; for the message itself no fix is possible

**Found by** a seeded random test.

**How it showed.** Seeds 31580, 31677 and 33952 of the pages' random histories. The cell lost a message and showed the end of its log. Then it was restored from a fuller backup.

**Cause.** The page had rightly stopped waiting, with an error. When the message came back it was skipped if its sender's incarnation had written since, and was otherwise handed over after the later ones.

**Fix.** It is never handed over after a later one. It is still delivered if none has come. To deliver it in order in every case, a page would have to wait for ever.

If the page has old storage too, neither it nor the cell knows of the later messages, and it is handed the restored one after them. Seed 700835 with expiring tokens once showed that.
The page has the error, and the message its mark. It sees just what it would if no later message had come, when it must deliver this one. Only the sender knows more, and it may have gone. So no fix was tried.

**The judge** of those histories now excuses a message only if the cell has been without it, and a later one was delivered.

**Tests.** "mail that a backup brings back…" and the two expected failures beside it, in `clients/js/test/doubt.test.mjs`.

**Closed** as a true limit: [every copy is gone](../../decisions/testing/twelve-limits.md#every-copy-is-gone).
