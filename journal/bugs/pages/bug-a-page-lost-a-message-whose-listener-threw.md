# A page gave a receipt for a message whose listener threw

Status: mended

**Found by** a tester.

**How it showed.** A listener answered each message. The sender had hung up behind them, so `send` threw. All three were acknowledged, and never came again.

**Cause.** `dispatchEvent` does not say whether a listener returned.

**Fix.** `Call` calls the listeners itself. If none returns, the page has an `error`, and the message waits for another listener or a reload. No listener is given it twice.
Until `ended`, `send` drops its message and does not throw. Without that, a tester's page that answered each message never got past the first.

**Cost.** Later messages wait too, so an app should catch its own errors.

**Tests.** "a message whose listener throws…" and "a listener may answer…" in `clients/js/test/joining.test.mjs`, and `pages/listeners.mjs throws` among [the findings' cases](../../../tests/outside/findings/README.md).
