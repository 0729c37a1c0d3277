# The dashboard counted a link between two dark sites as up

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it showed.** It said "1/3 links up" when none worked.

**Cause.** It counted all that were not down, and nobody reports a link whose ends are both dark.

**Fix.** It counts those that work, as its other panels do.

**Tests.** `a_call_that_was_sought_too_early_is_found_and_a_link_between_dark_sites_is_not_up`. The case is `reports/dashboard.mjs two-dark`.
