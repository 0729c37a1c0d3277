# Ringing several devices

Code: `examples/calling/ringing.mjs`.

**The problem.** A phone answered and talked. A tablet then joined with the same credential, as after a late push, and the phone ended as `superseded` 0.9 s later. That is the rule by which a party comes back after a crash, so it must stay.

Only the last option was built.

| option | two answer at once | a late device | cost |
|---|---|---|---|
| a device in the token, and a compare-and-swap in the mailbox | the cell decides | is refused | a new mode in the library, the pages and the edges. Stock WebRTC and TURN have no mailbox |
| one call for each device, and the caller hangs up on the others | both can hear the caller until it decides, unless it holds its media back | rings until it has read the goodbye | the caller keeps a connection for each device, and the fleet a reservation for each that joins |
| **one call, and the backend keeps the callee's credential until a device has won** | the backend decides | never has a credential | the winner connects only after it answers |

An app needs a channel of its own in every option, to wake a device and to give it a credential. So the last adds only one atomic write, and serves every kind of client.
From the press of Answer to a connection took 1.0 and 1.2 s, from London to New York on the demo's fleet, whose WebSockets have no delay. A real network adds several round trips.

**Devices are sent a state, and no events.** One that connects late, reconnects or is reloaded gets the same message as any other, so a ring can't overtake its own cancellation.

**A duplicated tab** has a copy of `sessionStorage`, and so of the device's identifier. Both tabs would win, and the takeover would be back. The page holds a Web Lock on its identifier, and draws another if it can't get that.

**Tests.** `clients/js/test/ringing.test.mjs` has the races in order, and `calling.mjs` follows the example in Chromium.
