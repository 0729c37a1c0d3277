# A second tab with an expired token ended the tab that was ringing

Status: mended

**Found by** a tester.

**How it showed.** A page with `localStorage` and one waiting message rang beyond its token's expiry. A second tab was refused as `expired`, and the first ended `superseded`.

**Cause.** A late load whose storage wrote the log's last record took over at once, to finish that storage's work. But the writer may still be running.

**Fix.** A load that was let in holds a Web Lock (`clients/js/src/presence.js`). A late load that finds it held is treated as one with another storage: it takes over only if mail waits for a whole lease, or the call has ended.

**Cost.** Beside an open tab that is frozen, a late load waits 63 s for its mail. A storage of the app's own that is copied to another browser has no such protection.

**Tests.** "a second tab with an expired token…" in `clients/js/test/joining.test.mjs`, and `pages/second-tabs.mjs expired-tab` among [the findings' cases](../../../tests/outside/findings/README.md).
