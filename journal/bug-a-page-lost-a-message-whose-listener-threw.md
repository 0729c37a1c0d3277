# A page gave a receipt for a message whose listener threw

Status: mended

**Found by** a tester, who read the code.

**How it showed.** In a test, the app's only listener threw. The message was acknowledged, and never came again.

**Cause.** `dispatchEvent` does not say whether a listener returned.

**Fix.** `Call` calls the listeners itself. If none returns, the page has an `error`, and the message waits for another listener or a reload. No listener is given it twice.

**Cost.** Later messages wait too, so an app should catch its own errors.

**Test.** "a message whose listener throws…" in `clients/js/test/joining.test.mjs`.
