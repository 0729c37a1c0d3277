# After a loss of mail, a page ended `superseded` with no later tab

Status: mended

**Found by** the random histories of `clients/js/test/tabs.test.mjs`.

**How it showed.** The cell was in doubt. A page was reloaded with an unacknowledged message, and the other party opened a new tab. The first page ended as `superseded`.

**Cause.** Nobody can then say whether a later tab's messages have overtaken that message, so the page gives it up. It gave the same reason as when it finds such a tab.

**Fix.** It ends as `lost`, and may join again.

**Tried.** The page sent the message anyway, marked as a possible repeat. But from old storage, it would then be acknowledged after later ones.

**Cost.** None.

**Test.** "a page that can't place its messages…" in `clients/js/test/joining.test.mjs`.
