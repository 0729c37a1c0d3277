# A room said that a person was out, and went on sending their microphone

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "`ending {reason}`, `ended {reason}`: this person is out (`hung-up`, `refused` or `superseded`)"; "A room also has `hangUp()`" (`rooms.md`). "Hangs up every call" (`room.js`).

**Trigger.** `rooms.mjs two-devices`. Ada's laptop leaves the page while one message to Bob is unacknowledged. She goes on at a second device, and Cy enters. Then she opens the room on the laptop again.

**Seen.** Both devices get `ending superseded`. Neither ever gets `ended`. Ten seconds after each has also called `room.hangUp()`, Bob still gets the second device's audio and Cy the laptop's, at 50 packets a second, and both devices still get theirs. `room.calls` is empty, and nobody else is told anything. 2 runs of 2. With that message acknowledged first, the second device ends cleanly.

**Cause,** in 0.3.0. `Room.#leave("superseded")` assumes that a later tab takes over every call. It forgets the other calls without stopping them, and sets `#ending`, which makes `hangUp()` and `update()` do nothing. But `superseded` is per call. The laptop's call with Bob gives up because of its old message (`Control.#giveUp`), while its call with Cy takes over. Each device so loses one call, and keeps the other.

**Fix.** A room that is superseded ends all its calls at once, with no goodbye. A call that ends only because its storage held an old message is joined again, once. So the later device takes every call, and the earlier one none.
The same mistake was in two more places: an app that hung up inside `newConnection` left that connection open, in a room and in a call.

**Tests.** "a device that is out of the room sends no media…" in `clients/js/test/rooms.test.mjs`, whose histories also check that no connection is open at any `ending`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/rooms.mjs two-devices`.
