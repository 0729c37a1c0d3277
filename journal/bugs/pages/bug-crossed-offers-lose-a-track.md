# Offers that crossed left two pages without their new tracks

Status: mended

**How it showed.** Firefox and Chromium added video at the same moment, and in 5 calls of 24 neither ever got it. The test of that failed now and then.

**Cause.** Chromium rolled its own offer back, as party B must, but kept the numbers that it had given to header extensions. Firefox's offer used one of them for something else, so Chromium rejected it.
Each then waited for an answer.

**Fix.** When a track is added, party B sends its offer without setting it, and sets it when the answer comes. If A's offer comes first, there is nothing to roll back.

**Cost.** None.

**Test.** "offers that cross are both made good…" in `clients/js/test/calls.test.mjs`.
