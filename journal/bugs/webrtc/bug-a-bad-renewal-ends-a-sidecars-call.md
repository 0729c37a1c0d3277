# A bad renewal ends a sidecar's call

Status: mended

**How it shows.** The app renews an admitted party with a credential of the right call, whose password or signature no relay takes. A backend that uses a new key too early would mint such a one.
The answer is 200, with `admitted`. Within seconds the party is `seeking_edge` and has no standby, and after 30 s its media stops. An expired credential does no such harm, and another call's gets 409.

**Cause.** The sidecar has no key to verify a credential with, and forgets the old one at once. Relays do not answer its checks, so consent runs out.

**Fix** (`sidecar/src/renewal.rs`). A party whose credential works goes on with it, and sends its edge a check with the new one every 250 ms. A signed answer carries the request out, and only then does it get 200.
After 2 s without one it gets 422, and nothing has changed. If no relay answers the old credential, the new one's candidates are asked. A party whose call was refused takes the new one at once.

A denied user gains nothing: relays answer neither of her credentials, and one that replaces another's never takes effect.

| other option | why not |
|---|---|
| Answer 200 at once, and keep both credentials | the app would think a bad one good, and the folder would need both |
| Ask any candidate | while a key is being changed, a standby may take what the edge does not |

**Cost.** A renewal takes a round trip. A good one gets 422 while no relay can be reached, and must be given again.

**Tests.** `stock/sidecar.py bad-renewal`, and `a_renewal_counts_only_once_a_relay_has_taken_it_and_a_bad_one_changes_nothing`.
