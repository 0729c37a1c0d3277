# A replaced tab was handed a repeat without its mark

Status: mended

**Found by** a tester, with a fuzzer on real relays.

**How it showed.** In a few calls of a hundred with several live tabs, a later tab was handed a message with `mayBeRepeat`. The earlier tab was then handed it without.

**Cause.** Only a pause of 2 s made a tab ask whether it had been replaced. One that was cut off, or whose messages were held up, did not ask.
A new tab also left unmarked all that was written after the sender had met it. But until it has taken over, the earlier tab can fetch those.

**Fix** (`clients/js/src/control/lease.js`). A message is handed over only within a second of its writing, or of a question whose answer shows no later tab. A marked one waits for that second.
The sender dates each message by the receiver's clock, so a fresh message costs no round trip. An older one takes a read of the mailbox. If that is down, the other page's answer will do for what it has not stored, and after a second for the rest.
A tab on a line that is slower than the lease records a longer one, of up to 16 s, for which later tabs then wait.

The lease has since become [half a second](../tests/bug-the-pages-histories-miss-their-floor.md). Reading also showed that the wait ran only from the takeover, though a sender that knows only the earlier tab gives that one later leases.
It now runs from when a stored message came, or from when the sender turned to the new tab, if that is later.

**Tried.** A marked message needed no lease, so a replaced tab handed over expired mail after its successor had had later messages. A slow answer held for 100 ms in any case, and a random history found the repeat that this allows. The sender stored what the receiver was only holding back, so a note now says that it waits. A read for the lease held up the read for an acknowledgement, which now goes ahead of it.

**Cost.** The first messages after a reload come a lease later. A backlog costs up to two reads a second. A message from a page of 0.2.0 has no date, and waits for a read.
While the mailbox is down, an older message [needs its sender's word](bug-held-messages-waited-while-the-cell-was-down.md).
Random histories that reload every few seconds acknowledge 14% fewer messages in a cell in doubt.

**Limits.** While the mailbox is down, a replaced tab may have the word of the other party's replaced tab. A store that has lost the later tab's record can't tell of it.

**Tests.** `clients/js/test/lease.test.mjs`, and the random histories of `tabs.test.mjs` beside it.
