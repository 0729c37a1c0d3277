# A phone that made the call was silent for good after the other party's first reload

Status: mended.

**Found by** a tester of pages, phones and rooms, in 0.3.0. [The report](../../experiments/rooms-and-phones-tried-from-outside.md) has the method.

**Promise.** "After a reload, run the same code with the same credential"; `newConnection` "is called when the old one can't go on: after a failed handshake, … the other page's reload" (`clients/js/README.md`). "Any two of these can call each other" (`docs/use/joining.md`).

**Trigger.** Plain use. A phone is party A of a call by messages, with audio only. The other party, a page or a phone, is reloaded once (`phone-reload.mjs caller`). A phone that is party B fails too, once its own app has been started again in that call (`callee`).

**Seen.** No audio either way for 40 s, and no ending. The reloaded page says `admitted`. The phone's connection stays `connected` and `have-local-offer`, and it gets `error`: "Failed to set SSL role for the transport", then "Session error code: ERROR_CONTENT". `newConnection` is never called, and a further reload of the other party does not help. Each case showed in 2 runs of 2, at the first reload. With a page in the phone's place, three reloads held.
In a room of four phones, it silenced four of the six calls in the second round of restarts. A data channel hides it, since the connection is then replaced.

**Cause,** in 0.3.0. `Call.#onMeeting` keeps libwebrtc's connection for the new page. `Negotiation.#sendLocal` fixes the DTLS role (`a=setup:active`) only in the first offer, so the offer to the new page says `actpass`, and that page answers `active`. The phone was the DTLS client, and M106 refuses the change of role, which Chromium 156 takes. The connection is then dead, but `#isBeyondRepair` looks only at its states, which say `connected`.
I could not try a newer native libwebrtc. M106 is the only one that the manual says was run.

**Fix.** A DTLS client that is not Chromium names that role in its offer to a reloaded page. Chromium keeps the offer that it had, since it can change roles and its reloads were measured so.
And a connection that can't make an offer after a failed description is beyond repair, and is replaced. That covers other stacks that refuse the change.

**What failed first.** The role was read only from the phone's own description, which after one reload is an offer with `actpass`. The tester's case passed all the same, by the replacement.

**Set aside.** Replacing the connection after any failed description. A harmless one, such as a late answer, would then cost a gap.

**Tests.** "a phone that is the DTLS client…" and "a description that fails…" in `clients/js/test/negotiation.test.mjs`, and "a phone that made the call outlives the other party's reloads" in `pairs.mjs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `apps/phone-reload.mjs caller`, `apps/phone-reload.mjs callee`.
