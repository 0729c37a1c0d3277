# A new tab stuck at a record that had expired

Status: mended

**How it showed.** A call had outlasted the retention. A page joined without its storage, while the other was away or had been loaded again. It reported a lost message, though none was, and never got those that were acknowledged afterwards.

**Cause.** [Each load stores a record](../call-control/bug-two-replaced-incarnations-talk-on.md), and a log is read from its first. Only the other page's memory knew that this one had been read.

**Fix.** A page saves how far the other has come in its log, and says so in each record as well as in each note.

**Cost.** A field in each record. A real expiry is reported 1.2 s later, since that word may be on its way.

**A second fix.** If that page went back to old storage too, nobody knew that the expired records had been read. Now a record without messages is [a summary](bug-a-page-ran-out-of-records.md), which a reader passes over,
and the reader's own summary says which of the others it has read. That lasts as long as the ledger, a day beyond the retention.

**Tests.** "a new tab gets its messages in a call whose first records have expired…" and "a page is told of a message that expired…" in `clients/js/test/control.test.mjs`. For the second fix, "a new tab gets its messages after records have expired…" and "so it does if those records held messages…" there.
