# One reader of RTP, for ICE and TURN

**The problem.** Six files matched RTP's header by hand. ICE and TURN each had a classifier, a duplicate filter and a video reservation, and both had been tuned on browsers.
ICE called a packet video from 600 bytes, or by its marker. TURN did from 700, or by its rate. The same stream could be audio by one way and video by the other.

**The choice.** One crate, `core/rtp`, below both. Code was moved first, and behaviour changed afterwards. The reports of the 40 pinned worlds with WebRTC parties stayed the same, byte for byte,
through the move, the new classifier, the new filter and the pieces. That is also a warning: the modelled client is a browser, so those worlds say nothing of other stacks.

## Audio or video

| rule | what it gets wrong |
|---|---|
| ICE's: size, marker and padding | audio from a packetizer that marks the last packet of every sample, which is all of it |
| TURN's: size and rate | a still picture, Opus at 128 kbit/s, and the end of a long rush of audio after a stall |
| Payload types | most mean nothing without the SDP |
| **Both, and the steps of the timestamps decide which signs count** | chosen. Thin video at 75 frames a second or more counts as audio |

Audio steps by 80 to 1,200 ticks, or by a multiple of 960. Video steps by 1,500 or more. But a frame of 32 ms has 2,880 ticks, as 60 ms of Opus has, so both kinds of sign keep a score.
TURN carries any data, and a quarter of random packets look like RTP. So the flags count only once a client has shown DTLS, or numbers that count up.

Through TURN, music of 160 to 384 kbit/s now goes as audio, mostly as best effort. Before, it reserved video, and was dropped whole if that was refused.

## Duplicates

| filter | work for a packet |
|---|---|
| ICE's: two hash sets of digests | up to four lookups at random places in memory |
| TURN's: a queue | a search of up to 512 entries |
| A window of sequence numbers | little. But it would drop different packets that share a number, as after a stream restarts |
| **Digests in a list, and each stream's range of numbers** | one append. The list is searched only for a number within the range, or a packet that is not RTP |

A test compares it with a set. A list that reaches 4,096 digests is moved to a set, so that a search stays short.
At first the period ended there instead, and a sender of over 10,000 packets a second was remembered for less than a lifetime. That broke promise 2, since a credential may allow more.
On real relays, with 20,000 packets of video a second and an uplink that repeated audio after 300 ms, 180 of 426 audio packets came twice. The hash sets had let none through.

## Long packets

A trunk carries 1,262 bytes. GStreamer sends 1,400, and Firefox's DTLS handshake has datagrams of 1,417. TURN always cut such packets, but ICE dropped them.
TURN's frame on every packet would cost 7 bytes and break calls to edges of `61ee3f41`. So only a long packet gets a header, whose first byte every client discards. Each piece passes custody and the filters as a packet of its own.

## What was not merged

- **The two estimators of an uplink's queue** now share a folder and a parser, but not their rules. With echoes, a doubt may cost a challenge, so rates are rounded up.
  Without them it silences the client, so rates are voted on and waits forgiven. TURN now runs the second only until its client has echoed.
- **How much video to reserve.** Both use one `Reservation` for requests, answers and retries. ICE follows the measured rate, since it has a shaper. TURN has none, so it reserves 1.5 Mbit/s or nothing.

## The election's states

`ice::Election` has a `Role` (candidate, edge, former edge, refused) and one timer table. Bidding and handing over were first meant to be roles too.
They are not: an edge bids for a party that is silent, and stays the edge while it hands over.
