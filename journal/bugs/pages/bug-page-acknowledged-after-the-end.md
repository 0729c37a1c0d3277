# A page was acknowledged after the other had left or was denied

Status: mended

**How it showed.** A new tab's message was acknowledged although the other page had stored its goodbye and gone. By reading, the same happened after a
hang-up that went directly, and after a denial, which shut a page out of the mailbox and did not end its call.

**Cause.** A missing next fragment was taken to mean that there was no goodbye, and not every end was stored.

**Fix.** Every end is stored before a page is settled, and a sender is acknowledged only once it has read the other's whole log. A denied page keeps
its socket for reading its mail and for its summaries; the relay carries nothing else for it.

**Cost.** Each hang-up costs each page a write and a read. While the mailbox is down, a page that hangs up waits for 25 s and ends unsettled; its
media stops at once.

**Test.** In `clients/js/test/control.test.mjs`, "a new state gets no acknowledgement after…", "nor after a hang-up that went directly" and "a denied
page collects…". "a denial ends the call…" in `clients/js/test/promise.test.mjs`.
