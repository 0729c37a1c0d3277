# A page with an expired token sends, and can end a page that rings

Status: open

**Found by** a tester.

**How it showed.** After `exp` a page was loaded three times without storage. Each load was refused as `expired`, and then had its message acknowledged and delivered. Once, such a tab ended a page that rang beyond `exp`.

**Cause.** `Expiry.isOutside` (`clients/js`) is false once `#hasJoined`, and pages have nothing like the library's `collect_only`.

**Still to try.** This is untried. Drop a load's own messages unless `wasLetIn`. Let it take over only as the library does.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/expired_pages.py pages talks` and `endings/expired_pages.py pages rings`.
