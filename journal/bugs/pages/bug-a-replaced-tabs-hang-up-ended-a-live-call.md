# A replaced tab's hang-up ended the live call when that tab joined again

Status: mended

**Found by** a tester.

**How it showed.** A laptop went offline and was hung up, and the call went on from a phone. The laptop ended `superseded`. When it was reloaded, the phone ended too, and the other party was told of a hang-up.

**Cause.** The goodbye stayed in the storage, and only the app's messages were judged against the log's last writer.

**Fix.** A load that yields drops a goodbye that has had no receipt. One that carries such a goodbye, and finds an open log with a writer that it does not know, drops it and ends as `superseded`.
A first try also dropped the goodbye of a fresh load that had to give up old messages, and the random histories then never settled. Such a load now finishes its hang-up without them.

**Cost.** A new tab that hangs up offline, before it has read its log, can't tell the tab before it from a later one. If it is reloaded it ends as `superseded`, and the other page ends as `lost`.

**Tests.** "a replaced tab takes the call back…" and "old storage with such a hang-up…" in `clients/js/test/joining.test.mjs`, and `pages/second-tabs.mjs old-hang-up` among [the findings' cases](../../../tests/outside/findings/README.md).
"whatever state each page returns with…" in `control.test.mjs` hung up a load that had ended, and relied on this bug to deliver that. It now joins again first.
