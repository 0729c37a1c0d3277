# A tab that can't learn of another may still end the call

Status: no fix is possible for what is left

**Found by** reading the fixes for second tabs.

**How it showed.** Each of these is left by a fix, and shows in virtual time. None was tried in a browser.

| case | cause |
|---|---|
| Old storage with an unacknowledged message replaces a tab that has been silent for 5 s, and then gives up itself. Joining again takes the call back | The mailbox is down, and [media does not wait for it](bug-a-replaced-tab-ended-both-tabs.md) |
| New tabs of an admitted call end it when they are refused | The mailbox is down, and [neither page knows of the admission](bug-a-new-tabs-refusal-ended-an-admitted-call.md) |
| A load with an expired token and a copy of the storage replaces a tab that rings | It is in another browser, and so [sees no lock](bug-an-expired-tab-ended-the-ringing-one.md) |

**Fix,** of the first. The other page takes such a load only once that has heard which tab it knows. If that tab is later than the storage, and the log can't be read, the load gives up before it has replaced anyone. The same goes for an unheard hang-up.

**Cost.** One more round trip for such a reload while the mailbox is down.

**The second** looks just like a new call that is refused while the mailbox is down. To wait in both would keep every refusal from its callers for the whole outage.
So both pages are still told of the edge's refusal. But a tab that can't read its log says no goodbye for it, and only tells the other page in a note. Both can join again, and their mail is kept.
A tab also took its own time offline for the mailbox's silence, which a random history showed. It now counts that from its last new socket.
A new tab whose answers are only held up for 3 s is still refused so, in about one random history of 20,000.

**The third** is mended. A storage of the app's own names the browser in which it was last used, by a random name under `meshline/browser` in `localStorage`. A late load in another browser does not take itself for a reload, and so watches the log for 63 s before it collects.
A copy of the browser's whole profile looks just like a restart of that browser.

**Tests.** "a refused tab that hears neither…", "old storage leaves a silent tab alone…", "old storage with a hang-up does not end…", "such a refusal reaches both pages…" and "a copy of the storage…" in `clients/js/test/joining.test.mjs`. Tests of the limit: "new tabs of an admitted call that are refused while the mailbox is down can join again".

**Closed** as a true limit: [two runs with no witness](../../decisions/testing/twelve-limits.md#two-runs-with-no-witness).
