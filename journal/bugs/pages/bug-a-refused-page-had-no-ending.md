# No `ending` came for a token that was expired or forged

Status: mended

**Found by** a tester.

**How it showed.** The page got `refused` and `ended`, so an app that stops ringing at `ending` rang on.

**Cause.** Three places stopped the media, and only one told the app.

**Fix.** One place does both. So `ending` comes before every `ended`, also for `superseded`.

**Tests.** "`ending` comes once…" in `clients/js/test/joining.test.mjs`, and `pages/tabs.mjs ending-expired` and `ending-token` among [the findings' cases](../../../tests/outside/findings/README.md).
