# A new module of the pages' package blanked the dashboard

Status: mended

**Found by** the dashboard's tests in a browser, before any release.

**Cause.** The dashboard serves `clients/js` from a list that was kept by hand, and a page with one missing import does not start.

**Fix.** Its build script lists the folder.

**Tests.** Those in `lab/dashboard.rs`.
