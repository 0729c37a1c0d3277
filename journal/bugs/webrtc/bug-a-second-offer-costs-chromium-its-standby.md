# After any second offer, Chromium has no standby

Status: partly mended. Pages are. A bare client must take one more step, and no relay can take it instead.

**Found by** a tester.

**How it showed.** A bare client made an offer, as for a new track. A minute later its edge was killed or drained, and audio never returned. Pages make such offers when the other reloads or mutes, when video is added, and at an `online` event. Their gaps were 1 to 7.6 s.

Another tester found it with no fault: if its edge was not its first candidate, Chromium turned to the first at the offer, and was not heard for 20 s.

**Cause.** At the offer Chromium becomes `controlling`, and its writable pairs go from 5 to 1. The next 487 restores the role, but not the pairs, which fits libwebrtc's pruning. `Failover.#renew` (`clients/js/src/failover.js`) counts a pruned pair as checked until it is deleted.

libwebrtc keeps the role that the offer which began its ICE gave it, and goes back to that at every description, whoever offers. An ICE restart in which it is the answerer changes that role for good.

**Fix** (`clients/js/src/negotiation.js`). After its first offer, a page takes the answer without candidates, and at once restarts ICE as the answerer. It adds the candidates only after that: given them sooner, one call in six still lost its standby.
Its own restarts are all of that kind, and its offer after the other page's reload no longer restarts ICE. [The guide](../../../docs/use/webrtc.md#what-the-app-does) gives a bare client the same step.

**What is left.** A bare client that offers first, and leaves that step out, still loses its standby at the next offer, or its edge if that is not its first candidate. A pair that was pruned is never used again. Once it is deleted only a signed check could make another, and no relay knows the party's password.

**Tests.** `Chromium keeps its standby through later offers, whoever makes them` (`clients/js/test/calls.test.mjs`). Among [the findings' cases](../../../tests/outside/findings/README.md): `pages/bare-offer.mjs`, `pages/tracks.mjs both-reload` and `listener-crash`, and the `…-crash` cases of `pages/plain-pages.mjs`. `pages/bare-offer.mjs ONLY_EDIT=1` is expected to fail.

[Signed challenges](../../decisions/clients/pages-and-sidecars-sign-their-echoes.md) do not mend this. A relay learns a browser's password only from a page's socket, and such a client has none.
