# The dashboard stayed empty, for want of a file of the package

Status: mended

**Found by** the lab's tests.

**How it showed.** The page loaded and showed nothing.

**Cause.** The dashboard compiles in a list of the files of `clients/js`. A fix added `expiry.js` to the package, and not to that list.

**Fix.** It is listed.

**Tests.** The three in `cli/tests/lab/dashboard.rs`.
