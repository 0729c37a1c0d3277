# Mail that was only on disks that are gone

Status: no fix is possible

**How it shows.** Two nodes of a cell acknowledge a message while the third lags. Its sender leaves, and both disks are lost. Or all three go back to a backup. The message is never delivered.

**Why there is no fix.** No copy is left. More copies would only raise the number of disks that it takes.

**What is done.** The receiver [is told](bug-a-store-that-lost-mail-said-nothing.md), and ends unsettled. A sender that is still there sends the message again directly.

**What can't be told either.** Suppose that all three disks go back to a backup, and their `witness` files with them, and that every proxy goes back too. Each machine is then in just the state that a power cut at the time of the backup would have left.
A rule that reports the one reports the other, and would leave every call unsettled after an ordinary power cut. So keep the `witness` files out of backups.

**Tests,** both expected to fail: `known_issue_mail_that_was_only_on_lost_disks_is_not_delivered` (caller), `known_issue_a_restore_that_no_witness_and_no_proxy_outlives_is_not_noticed` (store).
