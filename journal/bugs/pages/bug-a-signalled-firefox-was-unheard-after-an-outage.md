# With `sendDescription`, Firefox was never heard again after 15 s without a network, and said `connected`

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** With no way in, `join` "gives an `error` with the `code` `unreachable` after 4 s, and keeps trying" (`joining.md`), and "The call goes on"; with `sendDescription` "The failover is the same"; `admitted`: "media flows" (`clients/js/README.md`, `call.js`).

**Trigger.** One fault, on a fleet without TCP and TURN. Firefox is offline for 15 s in mid-call (`firefox.mjs offline`), or has no UDP for the call's first 15 s (`at-first`).

**Seen.** The package restarts ICE, the connection is `connected`, and the app gets `restored` or `admitted`. Firefox sends nothing for the next 40 s. It also hears only about 0.3 s in each 2.3 s, since it goes on restarting. There is no further `error`, and no `ended`. Each case showed in 2 runs of 2, and held with an outage of 2 s.
The README does tell the app to join again "if the connection fails". But `failed` lasted only 2 s in the first case, until the package's own restart hid it. With TCP candidates, ICE did not fail in outages of 12 to 20 s, and the call went on.

**Cause,** in 0.3.0. This is `journal/bugs/pages/bug-firefox-was-unheard-after-an-outage.md`, which is marked as mended. Its fix, `Failover.isSpoilt`, is read only by `Call.#isBeyondRepair`. `SignalledCall` (`signalled.js`) never looks at it.

**Fix.** Firefox's ICE no longer gets as far as `failed`. A trace showed that it failed 11 s after the package's last restart, and the package waited 12 s. Firefox is now restarted after 4 s without an answer.
It was then heard again after outages of 15 and 50 s, on the same connection.
If a connection is spoilt all the same, one rule decides that for both kinds of call: `Transport.isBeyondRepair`. A call by messages replaces the connection, and a signalled one gives `ended` with the reason `lost`.
The two kinds also share the rule for `interrupted`, which now comes too if an admitted call's connection is not up after 8 s.

**Trials.** `clients/js/test/heard.mjs` checks in random calls of real stacks that a party is heard, or is told within 10 s. It passed 57 seeds, before the last changes to the package. The package of 0.3.0 failed two of five.

**What was tried first.** Only the `ended`, as the tester proposed. That tells the truth, but an app of 0.3.0 that does not join again stays silent.

**Tests.** "ICE that finds no edge is restarted before it can fail" and "with the app's signalling such a connection ends the call…" in `clients/js/test/firefox.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/firefox.mjs offline`, `apps/firefox.mjs at-first`.
