# A new tab ended as `refused` without the event that says why

Status: mended

**Found by** a tester.

**How it showed.** A call was denied. A new tab hung up as it joined, and ended as `refused` with no `refused` event. So did its reload.

**Cause.** The tab took over the ending from its party's record, but not the refusal. That event was only given when the media stopped, which had happened by then.

**Fix.** It saves and tells the refusal along with that ending.

**Cost.** None.

**Tests.** "a new tab that hangs up as it joins a refused call…" in `clients/js/test/truth.test.mjs`, and `endings/page_reloads.py reason pages` among [the findings' cases](../../../tests/outside/findings/README.md).
