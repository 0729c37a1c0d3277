# One expired record held back all of a page's later mail

Status: mended

**Found by** looking for the library's bug in pages.

**How it showed.** In virtual time, a stored message expired before it was collected. The cell acknowledged later ones, and none of them was ever delivered.

**Cause.** A reader waited for each record of the log, though the sender keeps no copy of what the cell has acknowledged.

**Fix.** After four answers that a record has expired, the reader passes it. That counts as a loss of mail: both pages get an `error` before the next message, records keep it for new tabs, and the call ends unsettled.

**Cost.** From then on only receipts acknowledge in that call. A page of 0.2.0 reports it as a mailbox in doubt.

**Test.** "a message that has expired does not hold back…" in `clients/js/test/doubt.test.mjs`.
