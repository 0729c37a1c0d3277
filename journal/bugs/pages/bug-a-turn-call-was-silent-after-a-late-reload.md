# A call by TURN is silent for good if either party reloads after the credential's hour

Status: open.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "After a reload, run the same code with the same credential" (`clients/js/README.md`). An admitted call ends only by a hang-up or a denial (P25, P26). `joining.md` asks for a credential that has not expired only for *turning* to TURN in mid-call.

**Trigger.** A page whose network passes only TLS on port 443 is in a call that outlasts its credential: an hour by default, 25 s in the case. Then the page is reloaded (`turn-expiry.mjs own`). Or the *other* party is, while the page has a data channel (`other`).

**Seen.** No audio either way for 50 s, and no ending. In `own` the page gets `unreachable`. In `other` neither party gets any `error`, and the other party replaces its connection every 6 s. Each case showed in 2 runs of 2. With a credential that is still valid, audio is back in 2 to 4 s.
After the expiry, such calls did outlive a mute, their edge's death and their TURN server's death.

**Cause.** The token outlives its expiry in an admitted call, and its `iceServers` do not (`Mint::ice_servers_for`). A new connection needs a new allocation. `Reach` keeps the servers that it was given, and neither a call nor a room can take a renewed credential (`Room.update` ignores one). In `other`, the package itself closes the connection that works. [An older bug](bug-turn-failover-needs-a-valid-credential.md) is the same mistake in `failOverTurn`, where the app at least can renew.

**Proposed fix.** Have the edge give an admitted page fresh `iceServers` in its status, as it does with proofs and new relays. Or add `call.renew(credential)`, and say that it is needed. `Reach.#mayTell` should be reset for a new connection.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/turn-expiry.mjs own`, `apps/turn-expiry.mjs other`.
