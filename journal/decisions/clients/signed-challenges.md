# Signed challenges, for stacks that ignore unsigned ones

**The problem.** An edge sends media to an address only once that has echoed a challenge, an unsigned Binding request. RFC 8489 says to reject one, and browsers, aiortc and libnice do.
pion, libjuice and werift drop it, so they never connected by ICE.

**The choice.** Those three let the app set its local ICE credentials. It takes its credential's password as its own, and a ufrag that begins with `meshline`. The edge then sends ordinary signed checks, and a signed response is the echo.

| option | why not |
|---|---|
| Take a nomination, or DTLS, as proof of the address | whoever holds a credential can send both blind, with a forged source |
| Spell a nonce in role conflicts (487) | one bit for each round trip |
| Append the party's own password to the ufrag | an answerer does not know it yet when it sets the remote description, and it would cross the network |
| Send signed challenges whenever unsigned ones fail | a check pays for only one of the two, so other stacks would wait longer after a loss |

**What keeps it safe.**

- A signed challenge is no longer than the check that pays for it. So the answer to the first check waits for the echo. The first version waited for the check to be repeated, and werift then never connected.
- Only a *signed* response counts. A public STUN server rejects a check with 420, and that would pass for the echo of an unsigned challenge.
- For the same reason, a check that changes the kind voids the open challenges. The first version lacked that.
- Another relay would answer a challenge whose user name began with a credential's ufrag, and so validate its own address. None begins with `meshline`.

**Consent.** GStreamer sends no checks once it is connected, and the edge renewed consent only on a check, so its calls ended after 30 s. Now its media prompts a challenge after 15 s.

**With the real stacks,** each at both ends, in calls of 35 to 50 s: pion 4.2, libdatachannel 0.24, aiortc 1.18 and GStreamer 1.22 carried audio, video and data. werift 0.24 carried audio and video for the 5 s that it was tried.

**What is left.** With a data channel, two werift parties finish DTLS and then stay `connecting`. Both seem to begin SCTP, probably because both are ICE's controlling agent.
These stacks still die with their edge. A GStreamer party that only listens proves nothing after 20 s, and is then sent no media. A party that never echoes shows in no counter of its own.

**Tests.** `relay/tests/stories/other_stacks.rs`.
