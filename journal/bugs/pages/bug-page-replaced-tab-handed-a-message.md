# A replaced tab was handed a message that its copy had had

Status: mended

**How it showed.** In the model test, two tabs of one party polled the mailbox. The later one had a message, and recorded that. The earlier one was then handed it too.

**Cause.** A record comes before the word that closes its answer, and only that word shows a later incarnation. The page's timer handed the message over between the two.

**Fix.** A record waits for the closing word. Two tabs that fetch within one round trip of each other can still both get a message, as with [a lost state](bug-page-without-state.md). The second copy [is marked](bug-a-replaced-tab-repeated-without-a-mark.md).

**Cost.** Another fetch, if that word is lost or comes first.

**Test.** "a tab is handed no record before…" in `clients/js/test/control.test.mjs`.
