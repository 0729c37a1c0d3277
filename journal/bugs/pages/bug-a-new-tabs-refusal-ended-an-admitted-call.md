# A new tab's refusal ended an admitted call

Status: mended

**Found by** a tester.

**How it showed.** Both pages were away for 35 s, and another call filled the link. One party returned in a new tab, which was refused as `capacity` and said goodbye. So both ended as `refused`.

**Cause.** An admitted call tries again after a refusal, but only the storage knew of the admission.

**Fix.** Records and notes say `wasAdmitted`, and a refusal counts only once the log has been read, or the mailbox has left twelve requests unanswered. What a load learns so gives it no rights with an expired token.

**Cost.** One more summary for each party of a call. While the mailbox is down, a refusal is told up to 5 s after joining. If the mailbox is down and the other page does not know of the admission either, the refusal still ends the call.

**Tests.** "a new tab is not refused…" in `clients/js/test/joining.test.mjs`, and `pages/second-tabs.mjs refused-tab` among [the findings' cases](../../../tests/outside/findings/README.md).
