# An unknown age counts as old

**The problem.** A stock client's packets came up to 1.5 s old, or twice, in several ways. Each was an exception that let through a packet which could not be dated, so that some odd client would not lose it.
Time may be lost and a promise may not, so the doubt now goes the other way. But a healthy sender that has waited nowhere should still be heard, even if it answers no challenge: pion, libdatachannel and werift answer none.

| exception | now | before | after | price |
|---|---|---|---|---|
| A new number with an older timestamp kept the wait from before a stall | it has waited since the last echo, or since the last packet that was dated | up to 24 late, of up to 1,493 ms | none | a B-frame seems older by about one interval between challenges, 80 ms, or between frames if that is longer |
| Without echoes, audio with a repeated timestamp did too | it has waited for all of a stop | 2 late in a story | none | a repeated timestamp after a silence of 0.4 s is dropped |
| Without echoes, a frame that is sent ahead of B-frames seemed fresher by their number | twice the reordering is added while a wait drains | 2 late, of up to 471 ms | none | a few more frames of the rush are dropped |
| A TURN client whose echoes stopped was believed after 2 s | deleted, with two counters | 154 late in a story | none | one that shuts its ICE agent down is unheard, if it has a format of its own or begins a new stream |
| TURN passed a copy on if its receiver had sent RTCP | deleted, as by ICE | 1 twice in a story | none | a sender without RTX can't repair a loss on the receiver's last mile |

The first is no new mechanism: a stream's first packet was already dated so (`Uplink::bound`). [An earlier attempt](../../bugs/packet-age/bug-a-stream-that-seemed-to-go-back-was-no-longer-timed.md) began the stream anew at each such packet, and lost a third of slow video.
Now `stock/mixed_counts.py slow` loses none. We did not expect the third row. It showed only when the first was mended, in the same case.

## Echoes that overtake media

A long delay on an uplink may end at once, just as the party changes its edge. The former edge then gets slow packets and quick echoes, and [took the packets for fresh](../../bugs/packet-age/bug-a-relay-first-met-a-party-in-a-queue.md).
These are 48 stories, each with ten such senders.

| | stories with a late packet |
|---|---|
| before | 14 |
| the receiver's edge dates audio by a newer packet of its stream (`ice/src/overtaking.rs`) | 7 |
| an echo that has passed earlier ones, and is 100 ms quicker, limits no wait until the slow way can have emptied (`Path::overtaken_queue`) | 5 |
| both | 2 |

We expected the first to be enough. But it helps only if a newer packet has come first, and the new edge may drop those as of unknown age. The two stories that are left had [other causes](../../bugs/packet-age/bug-a-relay-first-met-a-party-in-a-queue.md).
At first it dated video too. In the pinned world `late-in-the-receivers-stall`, whose path is only just in time, video then stopped for a second on 5 fresh seeds of 100, against 2 before. That may be chance, but three of the five passed once that dating was off, and no story showed a gain for video.
The second costs a party that changes its edge just then as much more silence as the delay was long.

## The exception that stays

Video without audio, from a TURN client that has never echoed, is [not dated once its timestamps lag by 5 s](../../bugs/packet-age/bug-video-that-lagged-fell-silent.md). An uplink that is really so far behind then delivers late.
To delete that would silence, for good, an app that gives each frame a fixed duration and sends one a second. That is an easy mistake with pion's samples, and such a sender has waited nowhere.
The way to end it is evidence from something that these stacks do answer, such as their peer's own checks, which pass through the server. That [has since been built](a-wait-is-forgiven-only-on-evidence.md), and the exception is deleted.

## The sweep

These are 400 fresh seeds of `--realistic --webrtc`, from 73,000,000. The second build also has [the other](a-queue-on-the-uplink.md) [two](following-a-party-by-its-stream.md) changes for stock clients, and some to the trunks.

| | seeds that broke promise 1 | 2 | 4 | usable, of the calls hit |
|---|---|---|---|---|
| `61ee3f41` | 50 | 0 | 27 | 47.5% |
| with these changes | 47 | 0 | 31 | 48.3% |

Six seeds fail anew and six no longer do, which is what any change of timing gives.
