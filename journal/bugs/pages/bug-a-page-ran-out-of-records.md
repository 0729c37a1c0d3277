# A page ran out of records for its receipts

Status: mended

**How it showed.** After 2,048 records a page acknowledged messages without [recording their receipts](../call-control/bug-both-parties-lose-their-receipts.md). If it then went back to old storage, and the other page lost its own, they all came again.
So they did whenever its quota was used up.

**Cause.** Each receipt took a new record of the page's log, and so a part of its quota.

**Fix.** A record without messages is a *summary*, and the store keeps only the last. It lies in the ledger, where the library's record would, and takes the log's next number. So it is refused, as any record is, if another tab has stored one since, or if it comes late.
Each record names, under its seal, the last before it that held messages. So a reader can pass over replaced summaries, and no relay can make it pass over a message.
Other records expire, so only a summary counts as the record of a receipt. One that is due goes ahead of messages that the store has no space for. If it is refused too, the page waits as it does in an outage.

**Cost.** The socket's `put` has `is_summary`, its `fetched` and `recalled` have `summary`, and records have `logged`. Both pages, their edges and their cell's proxies need this version.
A stored message takes one more write before it is acknowledged, and so does a load whose first record would have held messages. Every answer to a fetch carries both summaries over the overlay, at up to 448 bytes each.
Summaries count against the leg's rate of puts. A party has one, where it could have 2,048 records.

**Tests.** In `clients/js/test/control.test.mjs`: "late in a long call, acknowledged messages do not come again…", "with its quota used up…", "a page whose summary is refused waits…", and the random "through reloads, old storage, a small quota and expiry…".
`a_summary_takes_its_turn_…` in the mailbox's `rules.rs`, and `a_summary_replaces_the_last_…` in `crates/runtime/cli/tests/fleet/pages.rs`.
