# The spare connection sent a microphone that was switched off by `setParameters`

Status: mended

**Found by** a tester.

**How it showed.** An app with `failOverTurn` and `play` muted by setting its encoding's `active` to false. The other page played that microphone from the spare: for good if both had muted so, and for 4 to 5 s if its TURN server died.

**Cause.** The spare followed a sender's [track and direction](bug-the-spare-sent-a-muted-microphone.md), but not its encodings.

**Fix.** It leaves out a sender, of audio or video, whose encodings are all inactive.

**Cost.** At first, [the app's own `setParameters` could fail](bug-the-spare-made-the-apps-parameters-stale.md).

**Tests.** "nor does it send a track whose encodings…" in `clients/js/test/spare.test.mjs`, and `pages/inactive-mic.mjs` among [the findings' cases](../../../tests/outside/findings/README.md).
