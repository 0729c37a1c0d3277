# A bad renewal ends a sidecar's call

Status: open

**How it shows.** The app renews an admitted party with a credential of the right call, whose password or signature no relay takes. A backend that uses a new key too early would mint such a one.
The answer is 200, with `admitted`. Within seconds the party is `seeking_edge` and has no standby, and after 30 s its media stops. An expired credential does no such harm, and another call's gets 409.

**Cause.** The sidecar has no key to verify a credential with, and forgets the old one at once. Relays do not answer its checks, so consent runs out.

**What is left.** It should keep the old credential, in its folder too, until an edge has answered the new one. That must not help a denied user.
Until then, `GET` the party a few seconds after a renewal. Giving the old credential again brought media back within 0.2 s.

**Test.** `stock/sidecar.py bad-renewal`.
