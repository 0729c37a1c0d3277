# A party without checks was dropped

Status: partly mended

**How it showed.** GStreamer 1.22 sends no checks once it is connected, only a Binding indication every 25 s. At first its calls ended after 30 s. Once that was mended, one that only listened, or had only a data channel, still stopped after 20 s.

**Cause.** Three timers waited for the party's next check: consent, the end of a silent session, and the proof that [an address has not changed hands](bug-reused-address.md). An echo was no such proof, since any ICE agent sends one.

**Fix.** The edge renews consent by its own timer, as RFC 7675 has the sender do. So does any candidate that the party has sent to. The first version lacked that: a stall moved an idle party's call to its standby, and the relay that it kept to forgot it.

Keeping a party and proving it are two things.

- **Kept.** Echoes keep the session of a party that is not libwebrtc for 55 s after its last keepalive, or after its last check if all of those came in its first 4 s.
- **Proved.** It is sent packets for only 20 s after its last proof, as every party is. Proof is a check, a signed echo, RTP or RTCP of a known stream, or a DTLS record whose number is at most 100 after its last (`ice/src/dtls.rs`).
  That last counts only for a party that is kept as above. A record from far behind voids it, since a newcomer's numbers would in time reach the party's.

**The first fix was wrong.** It took an unsigned echo for proof while the party was kept. An address's next owner could then be sent encrypted packets for 75 s, and for good if it sent keepalives too.
A party with only a data channel also stayed silent after an outage, since nothing lifted the doubt.

| other option | why not |
|---|---|
| Any echo is proof | a browser's address would be sent its call for as long as the next owner answers |
| A keepalive is proof | the first comes after the 20 s, and a next owner of the same stack sends them too |
| Count the 20 s from the first packet that is sent | an idle call's packets could reach the next owner at any later time |
| Only signed echoes | GStreamer can give them, by an edit of its own description. But a data channel would end after 20 s in each app that lacks the step |

**What is left,** for GStreamer with only a data channel, and without [that step](../../decisions/clients/signed-challenges.md):

- After 20 s in which it has sent nothing, a message for it waits until it next sends, and SCTP then repeats it. SCTP's heartbeats come about every 30 s. `meshline trace` says that packets are dropped.
- If over 100 of its records in a row are lost, it is not known again.
- A next owner whose record numbers are within 100 of the party's passes for it, as does [one with the same SSRC](bug-a-newcomer-followed-another-calls-media.md).

**Tests.** In `relay/tests/stories/other_stacks.rs`, `the_next_owner_of_such_a_partys_address_is_sent_nothing_after_20_s` and those beside it. `tests/stacks/run --long` has such calls of real GStreamer, with the step and without.
