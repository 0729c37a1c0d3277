# A device that only collected mail threw the user's live device out of the room

Status: mended.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** An admitted call ends only by a hang-up or a denial. `superseded` means that another tab has joined.

**Trigger.** Ada has moved from her laptop to a second device, in a room with Bob and Cy. That device is offline for some seconds, in which Cy writes and leaves. The laptop has a room whose list lacks those calls, and tries to collect, as it does at each `update` and once a minute. The second device reaches the relays again before its backend.

**Seen.** The second device's whole room ends as `superseded`, and Bob no longer hears Ada. Cy's message goes to the laptop. It showed in 2 runs of 2. With the package of 0.3.0 the room goes on and gets the message, so this is a regression.

**Cause.** `Outside.mayCollect` takes over at once if the other party has hung up, even from a live load. That load ends as `superseded` before it heeds the hang-up, and its `Room` then stops all its other calls.

**Fix.** A room remembers the names of its own device's loads. If another wrote the party's last record, it takes over only once mail has waited for 63 s, whoever has hung up.
With no mail left after a hang-up, it counts the call as settled without taking over.

**Tests.** "a device that only collects leaves the mail to the user's live one…" in `clients/js/test/rooms.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/rooms.mjs moved`.
