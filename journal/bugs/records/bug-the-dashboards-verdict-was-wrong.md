# The dashboard's verdict missed a cell, and counted a site that had left

Status: mended

**Found by** a tester, on real processes. 0.2.0 has it too.

**How it showed.** It said "All is well" while the only cell was down, and "Needs a look" after a site's last relay had left.

**Cause.** It dropped what proxies say of cells. A site stays listed without relays, and so had none ready.

**Fix.** It lists the cells' troubles in the words of `status`, from one function, and leaves out a site without relays.

**Tests.** `it_shows_a_cell_that_is_down`, `it_leaves_out_a_site_without_relays` and `verdicts/dashboard_verdict.py`.
