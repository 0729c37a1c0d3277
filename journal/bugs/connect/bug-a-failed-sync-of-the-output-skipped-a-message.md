# After a failed sync of its output, `connect` skipped the message

Status: mended

**Found by** a tester.

**How it showed.** The output file's sync failed, and the line was lost. The next run gave a receipt for it, and did not print it.

**Cause.** The line was recorded as printed before the sync.

**Fix.** It counts only after the sync. Otherwise the next run looks for it in that file, and writes and syncs it again in place, or else prints it again.

**Tests.** `a_line_that_was_not_synced_counts_only_if_it_is_still_in_its_file` (connect).
