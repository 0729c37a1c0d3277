# A wait is forgiven only on evidence

**The problem.** A packet that comes later than its timestamp explains has waited, or its sender's timestamps stood still. For a TURN client that echoes no challenge, a second estimator guessed which.
It forgave a wait that had not fallen for 100 ms, followed one stream of audio, and gave up on video that was 5 s behind. The two estimators and `Overtaking` each had a rule for clock rates. Testers got late packets through every one.

**The choice.** `Unconfirmed` is deleted, and `Uplink` dates every stock client. `ClockRate` is the one rule for rates. A wait ends when the timestamps catch up, when an answer shows a shorter queue, or when another stream flows in time.

pion, libdatachannel and werift need a question that they answer:

| option | why not, or why |
|---|---|
| Wait for their peer's next check | a sender that unmutes would lose up to 5 s |
| **Repeat one of their peer's checks** | chosen. It was [turned down before](../../bugs/turn/bug-a-slow-clock-silenced-a-turn-client.md), since answers can't be told apart and a dead peer would seem alive. But answers can be counted, and repeats stop 10 s after the peer was last heard |
| Begin their new streams as old as the last answer, as a browser's do | they would lose their first key frame with no fault |

A client without ICE can't be asked. Once all its packets have been late for 10 s, and their age is not falling, its allocation is ended. That is [now so only on TCP](../../bugs/turn/bug-a-congested-uplink-ended-a-turn-call.md).

**What it cost.**

- A client without ICE whose timestamps fall behind by the deadline, with no other stream flowing, used to lose 100 ms. It now loses its allocation. So does one behind a real queue that stands for 10 s. On UDP it learns that at its next request.
- A client that ignores challenges loses a round trip after its timestamps stood still, as a browser does.
- Until an echo confirms its rate, audio counts 48 kHz or more. With 8 kHz under a dynamic type and an RTT of 130 ms, a story lost two packets in the first second.

**What is left.** For a client that echoes no challenge:

- The first packets of a stream that begins in a stall count as fresh.
- A queue that grows from a stream's very start is taken for a lower rate, if the client has no ICE.
- An uplink that copies an answer, and delays the copy by over 80 ms, can pass it off as the answer to a repeat.
- A short wait is put down to a slow clock, by 1 ms a second, until the client has answered something.

**What the random stories found.** `turn/tests/stories/ages.rs` draws rates, packet times, up to sixteen streams, mutes, and a fault for each direction. Of its first 1,600 seeds, 24 failed.

- An echo limited the wait of the packet *before* it, and the next packet's step was then taken off again. After a mute, a packet came 788 ms old. That rule was old, and served ICE too.
- Delayed copies of a stream that had stopped were taken for a stream that began again.
- An answer that followed a lost one counted as a long round trip. It now moves the RTT only as far as it must.

Two kinds were taken out of the stories, since no relay could know: [a last frame that straggles](../../bugs/packet-age/bug-a-last-frame-straggles-beside-audio.md), and one stream that is delayed whole while the others pass it.
Loss in a call's first second is not judged. Seeds 0 to 1,599 now pass. The stories now also run by TURN on TCP, and by ICE on UDP (`relay/tests/stories/ages.rs`). They judge what the faulty client sends.
