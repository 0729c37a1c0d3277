# Following a party by its stream

**The problem.** When a NAT gives a WebRTC party a new port, its next signed check can be 2.5 s away. So its edge follows its audio: a packet with its SSRC, and a number within 100 of its last.
An app that uses one SSRC for everybody lets anyone guess that. A denied user tried every 90th number, took the leg when her successor left, and heard 2,232 packets in 45 s.

| option | verdict |
|---|---|
| Only a signed check binds an address | closes the hole, but each new port costs 2 to 3 s. Phones change address more often than relays die |
| Limit wrong guesses | alone, it leaves a lucky guesser the leg for good |
| End an address some seconds after it was first seen, unless it checks | alone, it leaves her those seconds every time. She could also take a new port, or go to the standby that was told of her, and start again |
| **Both, with the time counted from the party's last check** | chosen |

**Three wrong guesses** end following, until the next signed check. They have one chance in 220. A guess counts only while the party is silent, since no other is answered.

**An address that has never checked** loses consent 13 s after the party's last check at that relay, from whatever address. Chromium's checks at one candidate have been seen 12 s apart, so its next is due by then.
The rule is in `Path`, so it also holds for an address of which a standby has only been told.

In the story, a sender with no credential was served for all of 40 s before. Now it is served for under 13 s, or not at all after three wrong guesses. A party that checks stays, whatever was guessed.

**What it costs.** A stranger who knows a party's SSRC can use up its guesses, and that party then waits for its check after a change of port. An agent that stops checking once it is connected is dropped soon after such a change.

**What is left.** The hole is shorter, and not closed. While a muted party goes on checking, each check allows three more guesses, so a patient stranger learns its numbers, and has its leg for up to 13 s after it leaves. SRTP protects the content.
A *new* stream from a party's own address [is still believed](../../bugs/security/bug-any-stream-proves-a-party.md), since to wait for a check would silence a party that replaces its only stream.

**Tests.** `rebinding.rs` in the relay's stories, and `stock/sweep.py`.
