# A reload was not told of a denial that 0.2.0 had stored

Status: mended

**Found by** a tester, on real processes.

**How it showed.** A call was denied under the package of 0.2.0, and its page was reloaded with a later one. It got `ending` and `ended`, but no `refused`.

**Cause.** A reload is told the refusal from its storage, and 0.2.0 kept none.

**Fix.** Such a page is told as soon as an edge or the mailbox gives the reason, and stores that.

**Tests.** "a reload is told once of a denial that 0.2.0 stored without its reason" in `truth.test.mjs`.
