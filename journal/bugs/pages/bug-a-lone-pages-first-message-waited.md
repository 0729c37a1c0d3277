# A page that was alone stored no message in its first 5 s

Status: mended

**Found by** a tester.

**How it showed.** A message that was sent at once was acknowledged after 5.0 s. One that was sent 6 s later took 37 ms.

**Cause.** An overdue message waits for a check, which shows that the store answers. The log sends none while the other page has never been heard.

**Fix.** It does not wait for one then.

**Tests.** "a page that is alone…" in `clients/js/test/joining.test.mjs`, and `pages/first-message.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
