# Acknowledged mail expired while its token was good

Status: mended

**How it showed.** With the default limits a receiver joined after 650 s of its token's 3,600, and its message had expired. By reading: on a full disk a repeated put was answered `Stored`, though its retention was not renewed.

**Cause.** Retention was a setting of the store, which knew nothing of tokens.

**Fix.** The edge passes on the token's lifetime, and the store adds it to `retention_s`. No clock is compared. A repeat on a full disk gets `DiskFull`.

**Cost.** With tokens of an hour a fragment is kept for 78 minutes instead of 10. So a cell holds eight times as much, and a sender's `quota` frees up that much later.

**A second fix.** A party may collect for a day after its token has expired, but found its mail gone after ten minutes of that day. Now fragments are kept for the day too (`Limits::collection_s`).
Every fleet's files have `retention_s = 600` written out, so a new default would have reached none of them. The day is added unless the retention is set lower than that.
A call that stores no fragment leaves no more than before. A long call's quota grows with time, so it stores as much as it could when its fragments expired sooner.

**Its cost.** A fragment is kept for 25 hours, so a cell holds 19 times as many. Since then, [those that were collected go sooner](../mailbox/bug-collected-mail-was-kept-for-a-day.md).
What was stored before the upgrade keeps its earlier lifetime.

**Tests.** `mail_waits_for_the_day_…`, `mail_is_kept_for_the_day_…`, `mail_outlasts_the_retention_while_its_token_is_good` and `full_disk.rs` (mailbox).
