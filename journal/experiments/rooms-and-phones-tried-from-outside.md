# Clients and connectors: finds in Meshline 0.3.0

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

Run a case from the root of a checkout: `clients/js/test/isolated node PATH/NAME.mjs CASE [--control]`.
A "phone" is native libwebrtc under Node (`@roamhq/wrtc`, M106), as in the project's own tests. Rooms, phones and the turn to TURN are new, so 0.2.1 was not tried.

- 1: [In a room, an acknowledged message is lost if its receiver is reloading as its sender leaves, or is offline for over a minute](../bugs/pages/bug-a-room-lost-acknowledged-messages.md)
- 2: [A phone that made the call is silent for good after the other party's first reload](../bugs/pages/bug-a-phone-was-silent-after-the-others-reload.md)
- 3: [A room says that a person is out, and goes on sending their microphone; `hangUp()` does nothing](../bugs/pages/bug-a-room-sent-the-microphone-after-its-end.md)
- 4: [With `sendDescription`, Firefox is never heard again after 15 s without a network, and says `connected`](../bugs/pages/bug-a-signalled-firefox-was-unheard-after-an-outage.md)
- 5: [A page and a phone get no event at all when the relays can start no call](../bugs/pages/bug-no-event-came-when-no-call-could-start.md)
- 6: [A call by TURN is silent for good if either party reloads after the credential's hour](../bugs/pages/bug-a-turn-call-was-silent-after-a-late-reload.md)
- 7: [After a short outage of the app's signalling, an offer is dropped, and a call stays on hold for good](../bugs/pages/bug-a-repeated-answer-dropped-an-offer.md)

## Leads

- **A record ignores what a page dropped as late.** With its downlink held up five times, a page dropped 193 of 980 packets (`call.late`). Its record said "usable as far as was measured" and "lost 0.0% of 980 packets". `Received.read` counts them as received. Seen once; the record does say that delay on the downlink is not measured.
- **A room never takes a renewed credential** for a call that ended as `expired`, since its name is in `#begun`. `control.md` says "A new token still works". By reading.
- **Both ends replacing their connections.** Once in 26 rounds, on a stalled host, two phones with a data channel had no audio after 30 s: one `have-local-offer`, the other without a description. Not traced.
- **A signalled party on a relay that had just been restarted** lacked 50 to 75 of the packets sent to it, in 2 calls of 2, and none in the call on another relay. Not traced.
- **`c=` and `m=` lines of later descriptions** can carry a party's own address and port, though `withoutCandidates` means to hide them. Only the port was seen. I found no promise on this.
- **`memory.js` and `removeCalls` are quadratic** in the calls of the last 30 days, at each `join`. That matters only to a long-lived process. By reading.
- Not run: the sidecar beyond four plain calls, the Rust and C libraries except through `connect`, Firefox by `turns:`, and `examples/calling`.

## Held

- Rooms of four phones that enter, leave and are killed at once: 78 rounds, and 5,044 acknowledged messages. None was out of order, given to the wrong person, or repeated without a mark. None was lost where its receiver's call ended. The losses were those of [that find](../bugs/pages/bug-a-room-lost-acknowledged-messages.md).
- 20 of those rounds had a full link: 29 newcomers were refused and left, and the members heard each other after every round.
- `meshline connect --state --receipts`: 72 calls, 677 kills, 14 faults of relays, 5,906 acknowledged messages. None was lost or skipped, and the one repeat was marked.
- `sendDescription` with random cameras, holds, data channels and restarts: 64 rounds over eight pairs of Chromium, Firefox and phones, and 50 rounds with 40% of sends failing.
- Firefox as a page and as a TURN user, with the other kinds: 15 pairs connected. A TURN user in Chromium outlived its edge after 22 s of a call, 4 of 4.
- A phone whose other network went away for 35 s and came back with its old address moved in 162 to 272 ms (5 trials on quiet cores).
- Phones that were stopped or offline for 45 s, or offline for 70 s with `sendDescription`, came back.
- A second device with `sendDescription` superseded the first after a failover, 6 of 6. A denial ended both parties of such a call.
- Redundant audio's edit is also made in Firefox, when Chromium has offered. It did not change its DTLS role, and a later track came.
