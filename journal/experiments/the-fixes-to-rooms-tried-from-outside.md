# The fixes to rooms, pages and the calling example, tried from outside

A tester read the changes to `clients/js` and `examples/calling` since 0.3.0, and ran them with real relays, Chromium, Firefox and native libwebrtc under Node.
The scripts are in `tests/outside/findings/collecting`. Each device has a browser profile of its own. To try the package of 0.3.0, run a script from the root of that version's checkout.
The first runs had 0.3.0's relays. All had two cores of a busy machine.

## Found

- [The next user of a browser got the mail](../bugs/pages/bug-the-next-user-of-a-browser-got-the-mail.md), a regression
- [An idle device threw the live one out](../bugs/pages/bug-an-idle-device-threw-the-live-one-out.md), a regression
- [The example ended an answered call](../bugs/pages/bug-the-example-ended-an-answered-call.md), a regression
- [A room was settled, and left mail](../bugs/pages/bug-a-room-was-settled-and-left-mail.md)
- [A repeated answer was taken after a wait](../bugs/pages/bug-a-repeated-answer-was-taken-after-a-wait.md)

## Held

| trial | result |
|---|---|
| `histories.mjs`, seeds 1, 2 and 4: 85 steps of reloads, closed tabs, kills and departures, with crashes of relays. Seed 1 had no phone, and seed 3 failed to start | 367 acknowledged messages. None was lost, astray or out of order. All 7 repeats were marked. But see the first lead |
| The same with only reloads, each into 0.3.0's package or the new one at random | 66 acknowledged, and none lost or repeated |
| An empty first list after a reload, with an expired token and waiting mail | The message came, and the call went on |
| An idle laptop tried to collect a live call for 130 s, on 0.3.0's relays | It replaced the live socket 4 times. All 145 messages went to the live device |
| Two devices, one with an old message | No media after `ending` |
| A phone with Firefox, both ways round, and with a phone: 9 restarts and a dead edge each | Audio came back every time |
| Firefox while its relay, its site and then both sites were drained, with reloads | It moved, and was heard throughout |
| Reloads and a dead edge while the fleet had no lease, in two pairs | Audio came back, with no false `unreachable` |
| A page and a phone with `sendDescription`, offline for 50 s | Both came back, with no false `lost` |

The tests that these changes touched are as strict as before. `tabs.test.mjs` and `world.mjs` only had code moved. `reach.test.mjs` and `rooms.test.mjs` gained cases, and the helpers gained options.

## Leads

- **A second run of seed 4 lacked one of 127 acknowledged messages,** an early one from the phone to a page, after a wait of 150 s. The load was over 200, and there was no time to repeat it. The script may be at fault: a tab's note of a message leaves it asynchronously, and can be lost as the tab closes.
  The script now keeps such notes in `localStorage` too. Six later runs, of seeds 4 to 8 at a load of about 100, had 1,479 acknowledged messages and lost none. No note was lost either, so the cause is still unknown.
- In the first run of seed 4 a page did not hear the phone within 20 s at the end. The machine's load was near 280, and it was not traced.
- After the histories, 7 rooms of 9 ended with `isSettled: false`, though all mail had come. A new tab can't close an old call whose other party never hung up, and tries it every minute for two days.
- A device that collects and is not the heir still calls `sayHungUp`, which may end the record of a call that goes on elsewhere. By reading.
- A message of one room is handed to whichever room of that user runs next, with nothing to say where it belongs. By reading.
- In the example, a callee with one device in a call who reloads the other while it rings makes the caller's screen say "Busy". By reading.
- A call without video, which a second device had taken over, had a record with "video (97.7% lost)". Seen once, with 0.3.0's relays.
- Not tried: the renewal of TURN logins, Firefox by TURN, and rooms in Firefox.
