# A replaced tab was handed a repeat without its mark

Status: mended

**Found by** a tester, with a fuzzer on real relays.

**How it showed.** In a few calls of a hundred with several live tabs, a later tab was handed a message with `mayBeRepeat`. The earlier tab was then handed it without.

**Cause.** Only a pause of 2 s made a tab ask whether it had been replaced. One that was cut off, or whose messages were held up, did not ask.
A new tab also left unmarked all that was written after the sender had met it. But until it has taken over, the earlier tab can fetch those.

**Fix** (`clients/js/src/control/lease.js`). An unmarked message is handed over only within a second of its writing, or of a question whose answer shows no later tab. A marked one waits for that second.
The sender dates each message by the receiver's clock, so a fresh message costs no round trip. An older one takes a read of the mailbox. If that is down, the other page's answer will do for what it has not stored.

**Tried.** The sender stored what the receiver was only holding back, so a note now says that it waits. A read for the lease held up the read for an acknowledgement, which now goes ahead of it.

**Cost.** The first messages after a reload come a second later. A backlog costs up to two reads a second. A message from a page of 0.2.0 has no date, and waits for a read.
While the mailbox is down, a message of over a second waits if its sender has gone or may have stored it.

**Limits.** A tab whose answers twice in a row take over 0.9 s gets 100 ms for each, or it would never have a message. And while the mailbox is down, a replaced tab may have the word of the other party's replaced tab.

**Tests.** `clients/js/test/lease.test.mjs`.
