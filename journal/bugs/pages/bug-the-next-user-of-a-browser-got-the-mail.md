# The next user of a browser was handed the last user's message

Status: partly mended.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** Acknowledged messages are delivered exactly once. "A room collects only for the user whom its tokens name" (`rooms.md`). A page that follows 0.3.0's manual clears no keys when a user signs out.

**Trigger.** Ada's page is gone while Cy writes to her and leaves. Dan signs in on that browser, and is the first in his room, so his list is empty. Either he uses her tab, or the app's `storage` is `localStorage`.

**Seen.** Dan's page gets Cy's message, with either storage. The call settles, so Ada never gets it. The calling example shows such a line on Dan's screen. If Dan has another device, Ada gets it. The package of 0.3.0 gives him nothing, so this is a regression.

**Cause.** While no token has named the user, `Unsettled.of` takes every entry whose state is in the storage, even if its token names somebody.

**Fix.** A room collects an entry only if its token names the room's user. That is known from a list with an entry, or from the new option `user`, which the example gives.
Without either, a room takes the user of its own tab's last room, if that was left unsettled under a minute ago. [The decision](../../decisions/clients/a-room-collects-its-own-mail.md#whose-room-it-is) has the options.

**What is left.** A page without `user`, in which another person takes over that very tab within the minute, and begins with an empty list. The package sees exactly what it sees at a reload.
To guess nothing there would lose the last message of every room of two at a reload, which is the bug that collecting mends.

**Tests.** "a room with no call collects nothing for a user whom it does not know…" in `clients/js/test/rooms.test.mjs`. The first case below is still expected to fail. Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/rooms.mjs next-user`, `collecting/rooms.mjs next-user lasting`, `collecting/example.mjs next-user`.
