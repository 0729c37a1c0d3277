# A new tab stuck at a record that had expired

Status: partly mended

**How it showed.** A call had outlasted the retention. A page joined without its storage, while the other was away or had been loaded again. It reported a lost message, though none was, and never got those that were acknowledged afterwards.

**Cause.** [Each load stores a record](bug-two-replaced-incarnations-talk-on.md), and a log is read from its first. Only the other page's memory knew that this one had been read.

**Fix.** A page saves how far the other has come in its log, and says so in each record as well as in each note.

**Cost.** A field in each record. A real expiry is reported 1.2 s later, since that word may be on its way.

**What is left.** If that page goes back to old storage too, nobody knows that the expired records were read. The new tab reports a lost message, ends unsettled, and gets none of those that are acknowledged later.
[A replaceable record](bug-receipts-that-can-not-be-recorded.md) would outlast the log, and has not been tried.

**Tests.** "a new tab gets its messages in a call whose first records have expired…" and "a page is told of a message that expired…" in `clients/js/test/control.test.mjs`, and `known_issue_a_new_tab_sticks_…` there.
