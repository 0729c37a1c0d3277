# The spare made the app's `setParameters` fail

Status: mended

**Found by** a tester, in [the fix for a microphone that was switched off](bug-the-spare-sent-a-microphone-that-was-switched-off.md). No release had it.

**How it showed.** For 4 s after the other party had muted, `setParameters` rejected in Chromium if the app had awaited anything since its `getParameters`.

**Cause.** The spare called `getParameters` on the app's sender at each review, and each call makes a new `transactionId`. The standard lets parameters lapse with their task, but Chromium does not, and apps rely on that.

**Fix.** It reads `active` from the statistics that the review already has.

**Cost.** Where they do not say, it still asks the sender, so that no muted microphone is sent. There an app must set its parameters in the task in which it got them.

**Tests.** "it reads that from the statistics…" in `clients/js/test/spare.test.mjs`, and `pages/held-parameters.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
