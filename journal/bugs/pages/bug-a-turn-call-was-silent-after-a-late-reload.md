# A call by TURN was silent for good if either party reloaded after the credential's hour

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "After a reload, run the same code with the same credential" (`clients/js/README.md`). An admitted call ends only by a hang-up or a denial (P25, P26). `joining.md` asks for a credential that has not expired only for *turning* to TURN in mid-call.

**Trigger.** A page whose network passes only TLS on port 443 is in a call that outlasts its credential: an hour by default, 25 s in the case. Then the page is reloaded (`turn-expiry.mjs own`). Or the *other* party is, while the page has a data channel (`other`).

**Seen.** No audio either way for 50 s, and no ending. In `own` the page gets `unreachable`. In `other` neither party gets any `error`, and the other party replaces its connection every 6 s. Each case showed in 2 runs of 2. With a credential that is still valid, audio is back in 2 to 4 s.
After the expiry, such calls did outlive a mute, their edge's death and their TURN server's death.

**Cause,** in 0.3.0. The token outlives its expiry in an admitted call, and its `iceServers` do not (`Mint::ice_servers_for`). A new connection needs a new allocation. `Reach` keeps the servers that it was given, and neither a call nor a room can take a renewed credential (`Room.update` ignores one). In `other`, the package itself closes the connection that works. [An older bug](bug-turn-failover-needs-a-valid-credential.md) is the same mistake in `failOverTurn`, where the app at least can renew.

**Fix.** The page tells its edge its TURN user name. From the token's expiry on, an edge that would let that page into its call gives it a renewed login, good for an hour, every half hour.
A relay can't sign a name, so the new time follows the issuer's signature, and a server honours it for at most a day beyond the signed expiry. The edge renews only the name that belongs to the page's own token.

**Set aside.** Minting `iceServers` that last a day longer: any holder could then start TURN calls for that day. And `call.renew(credential)`: pages of 0.3.0 would not call it.

**Cost.** One field (`turn_name`) and one message (`turn_login`) on the page's socket. Both the edge and the TURN server must be later than 0.3.0, and the edge must serve TURN itself, or it lacks the secret.

**Tests.** "a login that an edge has renewed…" in `clients/js/test/reach.test.mjs`, "a page with only TLS on port 443 outlives a reload…" in `pairs.mjs`, and `a_signed_name_that_a_relay_has_renewed_allocates_until_then_and_for_a_day_at_most`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/turn-expiry.mjs own`, `apps/turn-expiry.mjs other`.
