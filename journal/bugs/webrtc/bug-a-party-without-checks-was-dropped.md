# A party without checks was dropped

Status: partly mended

**How it showed.** GStreamer 1.22 sends no checks once it is connected, only a Binding indication every 25 s. At first its calls ended after 30 s. Once that was mended, one that only listened, or had only a data channel, still stopped after 20 s.

**Cause.** Three timers waited for the party's next check: consent, the end of a silent session, and the proof that [an address has not changed hands](bug-reused-address.md). An echo was no such proof, since any ICE agent sends one.

**Fix.** The edge renews consent by its own timer, as RFC 7675 has the sender do. So does any candidate that the party has sent to. The first version lacked that: a stall moved an idle party's call to its standby, and the relay that it kept to forgot it.

Keeping a party and proving it are two things.

- **Kept.** Echoes keep the session of a party that is not libwebrtc for 55 s after its last keepalive, or after its last check if all of those came in its first 4 s.
- **Proved.** It is sent packets for only 20 s after its last proof, as every party is. Proof is a check, a signed echo, RTP or RTCP of a known stream, or a DTLS record whose number is at most 100 after its last (`ice/src/dtls.rs`).
  That last counts only for a party that is kept as above. A record from far behind voids it, since a newcomer's numbers would in time reach the party's.
- **Woken.** A kept party that has never sent RTP or RTCP may be idle for longer. It is then sent one record of data, and no more until it has proved itself, which SCTP's answer does.

**The first fix was wrong.** It took an unsigned echo for proof while the party was kept. An address's next owner could then be sent encrypted packets for 75 s, and for good if it sent keepalives too.
A party with only a data channel also stayed silent after an outage, since nothing lifted the doubt.

| other option | why not |
|---|---|
| Any echo is proof | a browser's address would be sent its call for as long as the next owner answers |
| A keepalive is proof | the first comes after the 20 s, and a next owner of the same stack sends them too |
| Count the 20 s from the first packet that is sent | 20 s of a call could reach the next owner at any later time |
| Send an idle party nothing until it next sends | built first. We expected SCTP's heartbeats to bound the wait to 15 s, but its timers back off at both ends. Six real calls of 15 minutes, with a message every 25 to 43 s, had gaps of 4 to 172 s. With the one record they had 0.05 s at most, in 12 minutes |
| Only signed echoes | GStreamer can give them, by an edit of its own description. But a data channel would end after 20 s in each app that lacks the step |

**What is left,** for GStreamer with only a data channel, and without [that step](../../decisions/clients/signed-challenges.md):

- Its address's next owner can get that one encrypted record after the 20 s, which `61ee3f41` never sent, since it had ended the call.
- If that record or its answer is lost, messages wait until the party next sends, which can take minutes. `meshline trace` says that packets are dropped.
- If over 100 of its records in a row are lost, it is not known again.
- A next owner whose record numbers are within 100 of the party's passes for it, as does [one with the same SSRC](bug-a-newcomer-followed-another-calls-media.md).

**Tests.** In `relay/tests/stories/other_stacks.rs`, `the_next_owner_of_such_a_partys_address_is_sent_nothing_after_20_s` and those beside it. `tests/stacks/run --long` has such calls of real GStreamer, with the step and without.
