# A tab with an expired token ended `superseded` at every load

Status: mended

**Found by** a tester.

**How it showed.** Its storage held a message that another tab had overtaken. Four loads each ended `superseded`, and none collected the acknowledged mail.

**Cause.** A load that is too late leaves the storage alone, so it never saved that it had dropped that message.

**Fix.** It may send none of those messages, so it drops them and collects. If an edge lets it in after all, it ends as `superseded`, and saves that. If its clock is behind, it notes the name that it yields to under a key of its own.

**Tests.** "storage that another tab has overtaken…", "a page whose messages another tab has passed over…" and the two after it in `clients/js/test/joining.test.mjs`, and `endings/reasons.py held pages` among [the findings' cases](../../../tests/outside/findings/README.md).
