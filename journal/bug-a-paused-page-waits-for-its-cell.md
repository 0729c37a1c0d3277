# While its cell is down, a page that stood still is handed nothing

Status: open

**Found by** a tester.

**How it showed.** The page ended `peer-hung-up`, unsettled, without the message before the hang-up. It came with [the fix for a tab that woke](bug-a-tab-that-woke-repeated-a-message.md).

**Cause.** `#mayHand` (`clients/js/src/control/control.js`) takes only the cell's check.

**Still to try.** This is untried. Take the other page's echo of the pause too, as is done without a cell, if that is safe.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `endings/page_stalls.py pages`.
