# A lost page never ended while the other sent messages

Status: mended

**Found by** a tester.

**How it showed.** A page woke as `lost`. The other had joined again, and sent a message every 2 s. Neither had audio, and neither app was told to join again.

**Cause.** Each message counted as progress in collecting, so the page stayed.

**Fix.** Only one counts that is handed over while the other page is not heard. The next load collects any that are left.

**Tests.** "and though the other page comes back, and talks on" in `clients/js/test/joining.test.mjs`, and `pages/never-ends.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
