# One silent relay delayed the minter's keys and denials

Status: mended

**Found by** a tester.

**How it showed.** With one relay paused, a new bearer token was refused for 4.8 s instead of 0.8.

**Cause.** Each round waited for the slowest `/readyz`, and then for the slowest directory, before anything was used.

**Fix.** Relays are asked on other threads. A round takes a second whatever they do, and each answer is used when it comes. The same case now takes 0.8 s.
At first a starting minter then waited until no first answer was due. A tester saw that take a whole pass over a fleet with dark sites: 36 s for 4,200 relays. It now waits only for its first round.

**Tests.** `a_relay_that_hangs_holds_up_neither_a_denial_nor_a_new_key` (fleet). The case is `directory/minter.mjs every-second`.
For the start: `it_starts_without_waiting_for_thousands_of_silent_relays`, and `directory/minter_start.py`.
