# A repeated answer was taken for the next one after 3 s, and the call stayed on hold

Status: mended.

**Found by** a tester of the fixes to rooms and the calling example. [The report](../../experiments/the-fixes-to-rooms-tried-from-outside.md) has the method.

**Promise.** With `sendDescription`, "A description that arrives twice does no harm" (`clients/js/README.md`).

**Trigger.** B's answer to A's hold arrives, but its request is rejected, so B sends it again. A resumes, and the server keeps that offer for 6 s, until B is back.

**Seen.** B gets no audio for 38 s, and there is no event. A's connection is `stable`, with `sendrecv` asked and `inactive` in force. It showed in 2 runs of 2, and held with a wait of 2 s.

**Cause.** `SignalledCall.#tick` takes the repeat after `REPEAT_MS`. The true answer then finds no open offer, and `Negotiation.handle` drops it. So [the earlier bug](bug-a-repeated-answer-dropped-an-offer.md) is mended only for short waits.

**Fix.** Once a repeated answer has been taken, another that follows is set like the answer to a withdrawn offer, and one more exchange settles the rest. The wait stays, for a party that gives no answer a new version.

**Tests.** "an answer that comes after its repeated predecessor was believed still takes effect" in `clients/js/test/signalled.test.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `collecting/repeats.mjs slow`.
