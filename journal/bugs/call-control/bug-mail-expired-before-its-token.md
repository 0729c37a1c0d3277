# Acknowledged mail expired while its token was good

Status: mended

**How it showed.** With the default limits a receiver joined after 650 s of its token's 3,600, and its message had expired. By reading: on a full disk a repeated put was answered `Stored`, though its retention was not renewed.

**Cause.** Retention was a setting of the store, which knew nothing of tokens.

**Fix.** The edge passes on the token's lifetime, and the store adds it to `retention_s`. No clock is compared. A repeat on a full disk gets `DiskFull`.
A party that resumes more than `retention_s` after its token expired can still find a message gone. It is told so, and a longer `retention_s` prevents it.

**Cost.** With tokens of an hour a fragment is kept for 78 minutes instead of 10. So a cell holds eight times as much, and a sender's `quota` frees up that much later.

**Tests.** `mail_outlasts_the_retention_while_its_token_is_good` and `full_disk.rs` (mailbox).
