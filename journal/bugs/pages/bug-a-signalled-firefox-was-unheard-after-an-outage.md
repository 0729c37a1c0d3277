# With `sendDescription`, Firefox is never heard again after 15 s without a network, and says `connected`

Status: open.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** With no way in, `join` "gives an `error` with the `code` `unreachable` after 4 s, and keeps trying" (`joining.md`), and "The call goes on"; with `sendDescription` "The failover is the same"; `admitted`: "media flows" (`clients/js/README.md`, `call.js`).

**Trigger.** One fault, on a fleet without TCP and TURN. Firefox is offline for 15 s in mid-call (`firefox.mjs offline`), or has no UDP for the call's first 15 s (`at-first`).

**Seen.** The package restarts ICE, the connection is `connected`, and the app gets `restored` or `admitted`. Firefox sends nothing for the next 40 s. It also hears only about 0.3 s in each 2.3 s, since it goes on restarting. There is no further `error`, and no `ended`. Each case showed in 2 runs of 2, and held with an outage of 2 s.
The README does tell the app to join again "if the connection fails". But `failed` lasted only 2 s in the first case, until the package's own restart hid it. With TCP candidates, ICE did not fail in outages of 12 to 20 s, and the call went on.

**Cause.** This is `journal/bugs/pages/bug-firefox-was-unheard-after-an-outage.md`, which is marked as mended. Its fix, `Failover.isSpoilt`, is read only by `Call.#isBeyondRepair`. `SignalledCall` (`signalled.js`) never looks at it.

**Proposed fix.** A signalled call whose connection is spoilt should close it and give `ended`, so that the app joins again. It should not restart a connection that it knows can't send.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/firefox.mjs offline`, `apps/firefox.mjs at-first`.
