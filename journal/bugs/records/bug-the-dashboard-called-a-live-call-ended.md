# The dashboard said of a live call that no relay had it, or that it had ended

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** A call was sought just before its parties joined, or they were away for 35 s. Searching again changed nothing.

**Cause.** After one empty answer no relay was asked, and the same search left the page's address unchanged, so nothing ran. A record was never cleared.

**Fix.** Each search asks afresh, and a live leg clears the record.

**Tests.** `a_call_that_was_sought_too_early_is_found_and_a_link_between_dark_sites_is_not_up`. The cases are `reports/dashboard.mjs early-search` and `came-back`.
