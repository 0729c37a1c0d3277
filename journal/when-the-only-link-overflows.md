# When the only link overflows

**The problem.** A link falls to a third of what it carries, and its calls have no other way. Two thirds must be lost. But the
sweep found streams that lost *everything* for up to 2.9 s, beside others that lost almost nothing, and that breaks the first promise.
A close-up of each (`broken.txt`) showed two causes. A queue that is counted in bytes turns away large packets first, so it starves
all video, even the trickle. And every stream is periodic, so the one that comes just after the queue has filled does so each time.

Neither can be mended while the queue is the network's. The gateway has to send less than gets through, and choose for itself.

**What was built** (`relay/switch/link/triage.rs`). While a link is suspect, its gateway compares what its trunks sent in the last 90 ms with
what was acknowledged. If datagrams are being lost behind a long queue, and calls that were told to leave are still there, it cuts
the excess: repair first, then whole video streams in the order of their lots, and then an evenly spaced share of everyone's audio.
The edge always marks a trickle of each video stream as *vital*, so a gateway that holds nothing for the call can shed the rest at once.

**How we got there.** Each row is a change, and the seeds that it left broken, of those that were known when it was made.

| design | still broken |
|---|---|
| a ladder of three signs, each a round trip apart, that shed a share of *calls* | 10444, 10988, 11105, 11486, 11709, 12855, 14206 |
| shed by the *bytes* of each lot as soon as loss shows, and police audio with a bucket | 11105, 11709, 14206, and four fresh seeds of 573 |
| measure delivery from acknowledgements, and thin audio by time slots | 11486, 12855, 15529 |
| go by fresh losses, not their mean | 11709, 15529 |
| send no audio for the first 80 ms, so that the queue drains; thin control too | 17283 |
| take a bias against large packets as proof of a queue | 17770 |

17770 is a path of 340 ms. A full queue makes everything on it late, and the gateway can't hear of that for 580 ms.
At `30d2e60`, after other changes, 11709 (a gap of 1.5 s) and 15529 (1.3 s) are broken again. We have not found which change did it.

**Wrong guesses.**
- *That a share of calls is a share of the load.* With two video calls among twenty, shedding 57% of the lots may shed no video at all.
- *That a trunk's own report of congestion could drive it.* A trunk with two audio calls often never sees the queue fill, so its gateway
  went on at full rate and took the room that its siblings gave up. It now needs only a swollen round trip and loss, once any gateway
  at either end has seen more.
- *That a bucket drops audio fairly.* It locks out the same streams, just as the network's queue does.
- *That media is the load.* On a link cut to 300 kbit/s, nine trunks' allowances for resends could fill it by themselves.

**The price.** Once it thins audio it tends to overshoot: we saw links at 20% of what they could carry for two seconds. Those calls
were unusable already. A path that gains both delay and loss could be taken for a full queue, so four cuts that cure nothing are undone.

**It also cut calls that it need not have.** Calls that only pass through a site leave a full link when their edges hear of it, a
little after the gateway has begun to thin audio. It went on thinning those that stayed, although they now fitted. It now stops
50 ms after the last call that should have left was seen. With 24 audio calls through a transit site whose link halves, the share of
hit calls that stayed usable on eight seeds went from 46-100% (mean 73%) to 71-100% (mean 92%).
