# A page was told `peer-hung-up`, though the other party had not hung up

Status: mended

**Found by** the random histories of `clients/js/test/tabs.test.mjs`, in 18 of the first 1,200.

**How it showed.** A refused call ended as `peer-hung-up`. So did a new tab of the party that had hung up.

**Cause.** The news of a goodbye could come without its reason.

| case | fix |
|---|---|
| One file's summary told of the goodbye first, or a later tab said it again | The storage and each closing record keep the refusal |
| A note with a fragment did not say that the goodbye was an answer | Every note says it |
| Nor did a stored goodbye, while its page waited for last words | Its record has the reason |
| A new tab learned only that an earlier one had read the other party's last record | It reads that party's summary first |
| The closing record held messages, and expired with them | A summary follows it |

**Cost.** One more write for a hang-up that is stored with its goodbye. Pages of 0.2.0 record no refusal.

**Tests.** "a page that reads of a refusal…", "a new tab knows of a refusal…", "whichever note of an answer…", the one after that, and "a new tab knows of its party's hang-up…" in `clients/js/test/joining.test.mjs`.
