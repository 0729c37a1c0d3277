# A stolen relay can pass an old packet off as new

Status: no fix is possible for what is left. If the thief keeps a stream in order, no fix is possible.

**How it shows.** A relay on a call's path keeps a packet for a second, and sends it on with a fresh timestamp. The receiver is given it late, though only once and unaltered.

**Cause.** The receiver [learns the offset between the parties' clocks](../../decisions/one-hop/dating-from-end-to-end.md) from what the hops say, and believes a later packet that contradicts it. So [the 400 ms limit](../../../docs/use/clients.md#the-400-ms-limit) rests on honest relays.

**Fix.** A packet that a later one of its stream has overtaken is also dated from that one, by their sealed stamps. So a thief can't slip old packets in among new ones, or hand them over after the call has found another path.
The newest packet is never affected, so this can silence no call. Stamps wrap, so a packet that is 8 to 8.4 s behind still passes. Only the library does this.

**What was tried for the rest.** A receiver dropped any packet whose stamp showed it to be over 400 ms slower than the fastest so far, and asked the sender for its clock, sealed from end to end. It then took packets that this round trip showed to be under 800 ms old.
Each row is 20 s of a call whose packets take 50 ms:

| what happened | packets heard, of 1,000 |
|---|---|
| a thief hid 300 or 380 ms | over 980, and late if that made them over 400 ms old |
| it hid 600 or 680 ms, and passed the question on | over 900, all late |
| it hid 750 ms or 2 s | none, which is right |
| it hid 8.4 s, when stamps wrap | all that came, late |
| no thief; the sender's clock stood still for 2 s, as a paused virtual machine's can | 997, after a gap of 120 ms |
| the same, while the way back had a queue of 1 s | **none**, though all were in time |

So it caught only gross lies, and silenced an honest call. It was not kept.

**Why no fix is possible.** The parties share no clock, so all that they know is what each receives, and when by its own clock.

- Take an honest path of 350 ms each way, which must carry media. Now take one of 50 ms each way, on which a thief holds all that goes one way for 600 ms, and set the sender's clock 300 ms ahead. The thief copies the honest hops' stamps.
  Both parties see the same bytes at the same readings of their clocks, and one of them is given packets of 650 ms. No check can refuse the second and pass the first.
- A longer lie shows in the round trip. But so does a queue on the way back, which makes no packet on the way here late. Only an offset from earlier could tell them apart, and there is none if the thief was there from the start, or if a clock has stood still.

**Tests.** `a_stolen_relay_can_not_hide_the_age_of_a_packet_that_was_overtaken`, in `crates/core/caller/tests/stories/media.rs`, and `a_packet_whose_age_a_stolen_relay_hides_still_comes_once_and_whole`, in `crates/core/relay/tests/stories/stolen.rs`.

**Closed** as a true limit: [thieves and forgers](../../decisions/testing/twelve-limits.md#thieves-and-forgers).
