# A page acknowledged a message that no listener had

Status: mended

**How it showed.** A message that came before `on("message")` was acknowledged and discarded.

**Cause.** The cursor was saved, and the receipt given, whether or not the app was handed the message.

**Fix.** A message waits until there is a listener. The cursor is saved, and the receipt given, after the listener has returned. Offers, answers and a
hang-up do not wait behind it.

**Cost.** An app that never listens ends unsettled if it was sent messages through the mailbox.

**Test.** "a message that the app has not taken…" in `clients/js/test/control.test.mjs`, and "a message waits for a listener…" in
`clients/js/test/promise.test.mjs`.
