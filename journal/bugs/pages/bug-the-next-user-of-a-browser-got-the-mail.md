# The next user of a browser was handed the last user's message

Status: open.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** Acknowledged messages are delivered exactly once. "A room collects only for the user whom its tokens name" (`rooms.md`). A page that follows 0.3.0's manual clears no keys when a user signs out.

**Trigger.** Ada's page is gone while Cy writes to her and leaves. Dan signs in on that browser, and is the first in his room, so his list is empty. Either he uses her tab, or the app's `storage` is `localStorage`.

**Seen.** Dan's page gets Cy's message, with either storage. The call settles, so Ada never gets it. The calling example shows such a line on Dan's screen. If Dan has another device, Ada gets it. The package of 0.3.0 gives him nothing, so this is a regression.

**Cause.** While no token has named the user, `Unsettled.of` takes every entry whose state is in the storage, even if its token names somebody.

**Proposed fix.** Let the app name its user. Without that, guess only at a reload of the same tab.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/rooms.mjs next-user`, `collecting/rooms.mjs next-user lasting`, `collecting/example.mjs next-user`.
