# A plan counted on dead links and drained sites

Status: mended

**How it showed.** `meshline plan --measured` said "All 210 calls fit, also after any single failure" while New York had one link left, and while all its relays were dead. It said so too, without that flag, of callers at a drained site.

**Cause.** A link that was down had no measured delay, so it got a guessed one and counted as up. A drained site's callers go to other sites, and were counted at their own.

**Fix.** With `--measured`, only links that work count. A row with callers at a drained site is rejected, since the plan can't know where they go. A single drained relay still counts, as it does in the relays' ledgers.

**Tests.** `operations/plan.py`, and `an_error_names_its_line_and_its_cause`.
