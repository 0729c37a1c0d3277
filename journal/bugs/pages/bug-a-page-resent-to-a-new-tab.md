# A page with old storage sent its messages again to a new tab

Status: mended

[The second protocol is gone](../../decisions/call-control/one-protocol-for-every-mailbox.md), and with it what is described as left below. A file that loses its disk is like a cell that does.

**How it showed.** Eight messages were delivered while no receipt could be recorded: the cell was down, or the mailbox was one file. Their sender went back to storage from before the receipts, and the other page joined from a new tab. All eight came again.

**Cause.** Only the lost storage knew that they had been delivered.

**Fix.** Each storage has a name, which its page's notes carry, and a page saves the other's. If it meets a page with another storage while it holds messages that a reload carried over, it drops them and ends as `superseded`.
With a cell this is skipped, since [a burst now waits for the record of each receipt](../call-control/bug-repeats-around-a-hang-up.md).

**Cost.** The page ends so even if its storage is the latest, and the app must join again. Notes have one more field, and carry 20 bytes less of a message.

**A second fix.** With one file that was up, acknowledged messages still came again if both pages went back to old copies. Now a page keeps its last receipt there, as a summary (`receipts.js`).
It is written before the app is told of the acknowledgement, and read before anything is sent that a reload carried over. A file that has lost its disk gets the next receipt.
The file's relay may never return, so after 2 s without progress nothing waits for it until it is back. The case was also run once with real relays and Chromium: eight repeats without this fix, and none with it.

**Its cost.** With one file, a write and its round trip before each acknowledgement, or each burst of them. When the file goes down, or a page is loaded while it is, acknowledgements and what was carried over wait 2 s.

**What is left.** The mailbox may be absent. One file may be down as the receipts come, go back, or be down as the sender returns. Then they still come again if both pages go back to old copies, or if the sender's copy is from before the pages first met.

**What was tried.** Taking every load for a new storage ends the first case. But then a mere reload of both pages drops their messages and ends the call, and the test "every message comes once and in order" fails.
Nothing can tell these cases apart. Both disks hold just what they would if the messages had never left, and then they must be sent.

**Tests.** In `clients/js/test/control.test.mjs`: "a page sends nothing that it carried over…", "but it goes on with a page that has kept its storage…", "with one file that…", "one file has each receipt…" and "a file that is down…".
Expected to fail: two named `known_issue_…_if_both_pages_have_old_storage`, and two named `known_issue_…_from_before_the_pages_met`.
