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

**Roles.** At first every such party was made the controlling agent, by a role conflict. werift takes its role in SCTP from that in ICE, so both ends began SCTP, and no call with a data channel connected.
An edge that knows the password can control. So the party now keeps its role, and its edge nominates, on an address that is validated.

**The app's step stays.** A second search found nothing that these stacks answer without their own password:

| option | why not |
|---|---|
| A secret in the mapped address, or an answer from a secret port | the first changes nothing that the party sends, and it discards the second |
| A cookie in DTLS | only the client echoes one, and any change by the edge breaks the handshake |
| No proof, and no more bytes out than came in | a forged address would still draw media, and a listener would get none |

So a party that never echoes is counted (`ice_checks_without_echo`), and `meshline trace` names the step. The sidecar needs none.

**What is left.** Without the sidecar these stacks die with their edge.

**Tests.** `relay/tests/stories/other_stacks.rs`, and [the real stacks](../testing/seven-real-stacks.md).
