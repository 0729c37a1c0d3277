# A page with an expired token sends, and can end a page that rings

Status: mended

**Found by** a tester.

**How it showed.** After `exp` a page was loaded three times without storage. Each load was refused as `expired`, and then had its message acknowledged and delivered. Once, such a tab ended a page that rang beyond `exp`.

**Cause.** `Expiry.isOutside` (`clients/js`) is false once `#hasJoined`, and pages have nothing like the library's `collect_only`.

A relay also gave the late load its party's one socket, so the page that rang had to open another, and was then too late itself.

**Fix.** Pages have the library's rule (`control/outside.js`). Until an edge lets it in, a load only reads the mailbox, and its storage says what had been said in time.
If it is refused, it drops the rest, and takes over only as the library would. A relay tells a late load so, and keeps the socket of a page that came in time.

A second tester found that such a load forgot who had hung up, left unsent what was said in time, and took a shared storage from the page that rang. It now keeps the first, finishes the second, and leaves the storage alone while its own clock says that it is late (`pages/after-expiry.mjs`).

**Cost.** A page sends its first note a round trip to its edge later. A new tab with an expired token waits 63 s for its mail, unless either party has hung up.

**Tests.** "what a load with an expired token says…" and "a load with an expired token does not replace…" in `clients/js/test/joining.test.mjs`; `a_token_has_expired_only…` in `crates/runtime/cli/tests/fleet/pages.rs`; `endings/expired_pages.py` among [the findings' cases](../../../tests/outside/findings/README.md).
