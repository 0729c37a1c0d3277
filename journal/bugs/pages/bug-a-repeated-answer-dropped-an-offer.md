# After a short outage of the app's signalling, an offer was dropped, and a call stayed on hold for good

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "If your function throws or rejects, you get an `error`, and the same description again after 1 s, 2 s, and so on" (`clients/js/README.md`).

**Trigger.** One fault, with narrow timing. The signalling server is down for 2.5 s, from just after it passed on B's answer, so B's request is rejected though it arrived. During the outage A resumes from a hold (`signalling.mjs resume`), or turns its camera on (`camera`).

**Seen.** B's answer is sent again, as documented, and A's failed offer then never is. In `resume`, B gets no audio for 40 s: A is `stable`, with `sendrecv` asked and `inactive` in force. In `camera`, B gets no video, and A stays in `have-local-offer`. Each showed in 2 runs of 2, and held when B's request succeeded.

**Cause,** in 0.3.0. `SignalledCall.handle` empties the outbox at any answer, and `Negotiation.handle` takes any answer for that of the open offer. The package's own retries make such repeats.

**Fix.** An answer that is the same as the last leaves the outbox alone. It is taken only if no other has come 3 s after the offer was carried.
To ignore it for good, as the tester proposed, would strand a party whose answer to the new offer has not changed, which RFC 3264 allows.
A repeated offer had the mirror image of this fault: its second answer could be taken for that of the next offer. It now gets the same answer again.

**What failed first.** The true answer was dropped if it came after those 3 s, as a second tester showed with a server that queues. It is now set like the answer to a withdrawn offer, and one more exchange follows.

**Cost.** An unchanged answer takes effect 3 s late. Browsers and libwebrtc give each answer a new version, so they never wait.

**Tests.** `clients/js/test/signalled.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/signalling.mjs resume`, `apps/signalling.mjs camera`.
