# A long line is taken for another writer, and comes again

Status: mended, by [receipts, and one rule for readers without](../../decisions/clients/receipts-from-the-app.md). Without receipts a reader that closes at once can still get its last line again, whatever its length

**Found by** a tester.

**How it showed.** `connect` had a Unix socket to itself, with the buffer that Node sets. Its reader read a line of over 64 KiB, and closed at once. The message came again, 4 times of 4.

**Cause.** A queue that is half full at the first look [counts as a sign of another writer](bug-a-blocked-writer-hid-a-readers-death.md), and then any close counts as a reset. This line alone fills that much. Before that rule it did not come again.

**Why it is open.** The bound could be raised to the line's own length. That was not built, since it would trade this repeat for a loss. Another writer can be blocked behind such a line with none of its bytes in the queue:
if the line fills the buffer, or if the reader has just read what that writer put before it. It then takes the reset, and an unread line would count as delivered. A pipe has neither fault.

**Tests.** Expected to fail: `endings/long_line.py` among [the findings' cases](../../../tests/outside/findings/README.md).
