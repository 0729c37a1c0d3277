# A message was acknowledged for a denied page that had left

Status: mended

**How it showed.** A page was denied while the answer to its put was on its way. It stored its last record, and ended settled. The other page then had a message acknowledged, which nobody would collect.

**Cause.** The last record took the same place in the log as the one before. The store allowed that, since both had the same claim. The reader took the first, and so never saw the hang-up in the second. The tests' store was stricter than the real one, and hid this.

**Fix.** Each record has a claim of its own. The tests' store now has the real rule.

**A second fault.** A denied page could store nothing after that last record. If it lost its storage, it was handed again all that it had collected since.
Now it may store [summaries](bug-a-page-ran-out-of-records.md), and nothing else. They are numbered as any record is, and need no quota.

**Cost.** A denied party can go on replacing its summary of 448 bytes, as the library's can its record. The other page takes no message from one.

**Tests.** "nothing is acknowledged for a page that was denied as it stored a record" and "a denied page that loses its state…" in `clients/js/test/control.test.mjs`.
