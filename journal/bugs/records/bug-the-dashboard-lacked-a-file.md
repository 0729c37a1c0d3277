# The dashboard stayed blank after the package for pages gained a file

Status: mended

**How it showed.** All three tests of the dashboard waited in vain for its totals. No release had the fault.

**Cause.** The dashboard serves its own copy of `clients/js`, from a list. [A fix for pages](../pages/bug-a-page-resent-to-a-new-tab.md) added `receipts.js`, which was not on it, so no module loaded.

**Fix.** The file is on the list. It costs nothing.

**Tests.** Those in `crates/runtime/cli/tests/lab/dashboard.rs`.
