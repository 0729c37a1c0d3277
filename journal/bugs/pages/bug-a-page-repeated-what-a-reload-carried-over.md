# A page repeated messages that a reload had carried over

Status: mended

**How it showed.** A page was loaded again with three messages unacknowledged, and sent a fourth. All four were acknowledged. Its storage then went back to before the fourth, and the other page lost its own. The first three came again.

**Cause.** [A page's record](../call-control/bug-both-parties-lose-their-receipts.md) names only the last message that is safe. That was the later load's, so it covered none of the earlier load's. The storage named the record's writer, so it did not look old.

**Fix.** Storage is old if it holds a message of an earlier load than the one whose message is safe. The page drops its messages and ends as `superseded`, as it does when another tab has run.

**A second way.** A random history showed it. Storage from before its page's first record was judged by its *latest* message. If it came back, was given a new message and was loaded again, it looked newer than the tabs that had run meanwhile,
and its acknowledged messages came again. It is now judged by its earliest.

**Cost.** None with the latest storage. With such old storage, the app has to join again.

**Tests.** "nor do those that a reload carried over…" and "nor if such a storage is given a new message…" in `clients/js/test/control.test.mjs`.
