# A tab with an expired token ended `superseded` at every load

Status: mended

**Found by** a tester.

**How it showed.** Its storage held a message that another tab had overtaken. Four loads each ended `superseded`, and none collected the acknowledged mail.

**Cause.** A load that is too late leaves the storage alone, so it never saved that it had dropped that message.

**Fix.** A load that gives up or yields saves that. The next collects, as with a good token.

**Tests.** "storage that another tab has overtaken…" in `clients/js/test/joining.test.mjs`, and `endings/reasons.py held pages` among [the findings' cases](../tests/outside/findings/README.md).
