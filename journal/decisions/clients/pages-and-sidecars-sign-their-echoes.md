# Pages and sidecars sign their echoes

**The problem.** Any ICE agent echoes a challenge, and anyone can begin a stream. So an address's next owner [was sent the former call](../../bugs/webrtc/bug-reused-address.md) for 20 s, or [passed for its party](../../bugs/security/bug-any-stream-proves-a-party.md) for good.
So did [an observer](../../bugs/security/bug-a-replayed-check-takes-the-media.md). Only a party's own ICE password can tell them apart.

| how a relay could learn that of a page | why not, or why |
|---|---|
| The page edits its own description, as pion does | browsers need not allow that edit |
| It hides the password in the remote ufrag | an answerer sets that before it has a password |
| **It tells its edge on its socket, and leads tell the rest** | chosen. Earlier relays ignore both fields |

A sidecar's ufrag begins with `sidecar+`, which says that the credential's password is its own too. Earlier relays take it for a bare party.

**The rules** (`ice/src/path/signing.rs`).

- Only a signed echo validates a new address of such a party, also one to which its stream or its edge's word has led.
- A challenge is signed if the party has given no proof for 200 ms. One that sends audio gives proof all the time, so its heartbeats stay short.
- A new stream, or another call's check, disputes the address. Unless the party signs within 0.5 s and a round trip, nothing more passes either way.
- An unsigned answer to a signed challenge ends that time at once.
- A signed echo lifts any doubt, so such a party does not wait for its next check.

For every party, another call's check or stream now stops media at once, where it went on for 0.5 s. Dropping those packets let one forged check cost a packet, so they wait for the party's next proof instead.
A party that has missed two checks, and has sent nothing for 8 s, gets no more media.

| an address is still sent its former call | before | bare party | page or sidecar |
|---|---|---|---|
| after its next owner has checked that relay | 0.5 s | 0 | 0 |
| if its next owner only echoes | 20 s | 8 s, or twice the longest time between checks; 13 s in a young call | 0.3 s and a round trip |
| if its next owner sends a new stream | for good | [until that one checks, or for libwebrtc 8 to 20 s](../../bugs/security/bug-any-stream-proves-a-party.md) | 0.5 s and a round trip; a round trip if it echoes |
| if nobody answers | 0.7 s | 0.7 s | 0.7 s |

**What it cost.** A signed challenge has about 210 bytes, where the other has 28. A page that sends nothing gets up to five a second. A sidecar's first check of a relay is answered a round trip later.
After a NAT has given such a party a new port, up to three packets of audio must pay for the challenge, where one did. A stolen relay can learn a page's ICE password, which protects no media.

**What is left.** A page counts as bare at each relay until its first check after the password has come there. A new stream is passed on while its dispute lasts, since to hold it would delay every first key frame.
A [forger that comes first](../../bugs/security/bug-a-forged-check-takes-an-address.md) does so with a bare credential, and is not stopped.

**Tests.** `signed_echoes.rs` in the relay's stories.
