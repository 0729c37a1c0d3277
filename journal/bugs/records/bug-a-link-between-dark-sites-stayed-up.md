# A link between two dark sites was shown as up

Status: mended

**Found by** a tester, on real processes.

**How it showed.** Two sites of five died together. Two minutes later the dashboard had their link as up, and `plan --measured` admitted calls between them, and within one.

**Cause.** Only its ends report a link, so the last report stood for ever. [An earlier fix](bug-the-dashboard-counted-an-unknown-link-as-up.md) covered only a witness that is itself out of touch.

**Fix.** A relay shows a link as unknown unless working links join it to its own site. `plan --measured` refuses calls within a site to which no link works.

**Test.** `a_link_between_two_sites_that_died_together_is_not_shown_as_up`.
