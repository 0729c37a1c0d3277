# A page whose app sent at `ending` could never take its call back

Status: mended

**Found by** a tester.

**How it showed.** After a move to another tab, every join of the first ended `superseded`.

**Cause.** [An earlier fix](bug-a-refused-page-had-no-ending.md) gave `ending` for `superseded` too, after the storage's messages were dropped. The listener saved a new one, for which the next load gave up, and so on.

**Fix.** Such a `send` saves nothing, returns `Infinity`, and counts as `unacknowledged`.

**Tests.** "what an app sends as its tab is replaced…" in `clients/js/test/joining.test.mjs`, and `pages/last-acts.mjs last-word` among [the findings' cases](../../../tests/outside/findings/README.md).
