# When the only link overflows

**The problem.** A link falls to a third of what it carries, and its calls have no other way. Two thirds must be lost. But the
sweep found streams that lost *everything* for up to 2.9 s, beside others that lost almost nothing, and that breaks the first promise.
A close-up of each (`broken.txt`) showed two causes. A queue that is counted in bytes turns away large packets first, so it starves
all video, even the trickle. And every stream is periodic, so the one that comes just after the queue has filled does so each time.

Neither can be mended while the queue is the network's. The gateway has to send less than gets through, and choose for itself.

**What was built first** (`relay/switch/link/triage.rs`). While a link is suspect, its gateway compares what its trunks sent in the last 90 ms with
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
At `30d2e60`, 11709 (a gap of 1.5 s) and 15529 (1.3 s) were broken again, which led to [the second design](#the-second-design).

**Wrong guesses.**
- *That a share of calls is a share of the load.* With two video calls among twenty, shedding 57% of the lots may shed no video at all.
- *That a trunk's own report of congestion could drive it.* A trunk with two audio calls often never sees the queue fill, so its gateway
  went on at full rate and took the room that its siblings gave up. It now needs only a swollen round trip and loss, once any gateway
  at either end has seen more.
- *That a bucket drops audio fairly.* It locks out the same streams, just as the network's queue does.
- *That media is the load.* On a link cut to 300 kbit/s, nine trunks' allowances for resends could fill it by themselves.

**The price.** Once it thins audio it tends to overshoot: we saw links at 20% of what they could carry for two seconds. Those calls
were unusable already. A path that gains both delay and loss could be taken for a full queue, so cuts that cure nothing are undone.

**It also cut calls that it need not have.** Calls that only pass through a site leave a full link when their edges hear of it, a
little after the gateway has begun to thin audio. It went on thinning those that stayed, although they now fitted. It now stops
50 ms after the last call that should have left was seen. With 24 audio calls through a transit site whose link halves, the share of
hit calls that stayed usable on eight seeds went from 46-100% (mean 73%) to 71-100% (mean 92%).

## The second design

Ten thousand seeds showed that streams were still locked out, mostly in the half second before a gateway has its proof. We printed every datagram.
On a link of a few hundred kbit/s, half of each audio packet's cost was its own datagram and the acknowledgement that it drew. After a cut, resends
took up to 585 kbit/s of a link of 580, because a bundle with one signal in it is resent for 900 ms. And halving the audio's share once a round trip took over a second to converge.

- **Thrift** (`trunk/thrift.rs`). As soon as a round trip swells by 60 ms, the link's trunks bundle for 27 ms and probe less. That costs little if the alarm
  is false. It is out of step with audio's 20 ms, so the streams share each datagram's fate. After a cut nothing at all is repaired, signals included.
- **A ration** (`link/ration.rs`), in place of the time slots. The gateway counts its debt against the rate that was delivered, and a stream may send once it has been quiet
  for as long as that debt. It keeps a time for each stream, but only while the link overflows.
- **The threshold goes by bytes** (`link/lots.rs`) when calls are moved, too. In 108818 it took 2.5 s to creep up to the one video call.

The figures are for the worlds of two sites with a `congest` fault, from 25,000 seeds (430 of them), with the ration in force.

| bundling behind a queue | begins | seeds with a gap of 600, 750, 1,000 ms |
|---|---|---|
| 27 ms | when a gateway has seen the queue fill | 38, 20, 6 |
| **27 ms** | **when the round trip swells** | **27, 13, 3** |
| 13 ms | the same | 36, 19, 6 |
| 7 ms | the same | 37, 18, 5 |

Over all three changes, the share of hit calls that stayed usable went from 42% to 47% where there is no way round (266 worlds). With
[single file](single-file-on-a-narrow-link.md), it went from 80% to 84% where there is one (274 worlds).

**Wrong guesses, again.**
- *That an empty queue is always the aim.* Callers' probes to a standby abroad pass no gateway, and can keep a tiny link full whatever it does. Audio cut to
  three tries a second then had longer gaps than before. It always gets ten.
- *That a ration ends by itself once the excess has left.* It is 18% under what was delivered, and those who stay only 8%. On thirty seeds of the transit site
  above, 84% stayed usable (81% before), and 99% with the old rule back. Sparing the calls above the threshold at the first cut did as well, and where there
  is no way round it kept 53% usable against 49%. But it left more gaps of 750 ms (18 worlds of 633 against 13), and the promise comes first.
- *That any trunk's swollen round trip shows a queue.* An idle one tells of it long after it has gone, and a link that then lost 23% at random was rationed to nothing.

## When it falls twice

What the sweep still found was a link that falls again while its video is shed, to 150 to 450 kbit/s. A 100 ms queue then holds two to four packets
of video, so the trickle gets in only while the queue is nearly empty. That is one seed in 2,500, too rare to learn from. So we gave each of 292 worlds
of two sites two falls to between 30 and 50%, 5.3 s apart, and counted those in which a stream was silent for a second.

| each row adds to the one above | worlds |
|---|---|
| the second design | 93 |
| the ration holds while a queue stands, and else doubles in 0.5 s; no repair while it lasts; small bundles; a standby is probed five times a second at most | 90 |
| audio's least share is four or five packets a second, not ten | 46 |
| on a link that has shed video, cut when under half of the bytes come, and don't wait for word of a loss; a standby is probed twice a second | 30 |
| fewer probes between gateways | 28 |
| every gateway of the only way rations, not just those whose own calls were told to leave | 15 |
| without the small bundles | 10 |
| a standby is slowed only while its round trip is swollen | 23 |
| without holding the ration while a queue stands | 21 |
| **as built, with the care described below** | **26** |

Slowing every standby did better (15, with the other last touches), but a caller then took a lossy relay for a good one, and changed edge three times. In the sweep's own
354 worlds of two sites with congestion, four broke recovery before, and one did with that variant. The share of hit calls that stayed usable fell from 45.8% to 45.1%.

**That made another case worse**, as the next sweep showed. A link that gains delay and random loss soon after congestion looks like a full queue, and with the lower floor a
ration left too few tries. The same worlds were given 10 to 30% of loss and up to 150 ms more delay, half of them after a spell of congestion:

| | worlds with a gap of a second | those that fall twice |
|---|---|---|
| the second design | 19 | 93 |
| the changes above | 27 | 21 |
| a rationed link is judged on at least 14 datagrams, where it had been two to six | 26 | 23 |
| the ration is undone after two cuts that cure nothing, not four | 13 | 25 |
| (after one) | 9 | 118 |
| **the trickle is sent twice on a lossy trunk, rationed or not** | **8** | **27** |

**And a third**, which the check from outside found: audio was thinned although it fitted. A key frame, or video that was being let back, choked a gateway that had no video of its own to shed.
With 8 video and 6 audio calls on a link that stays at 5 Mbit/s, the audio calls lost a mean of 153 packets in 24 runs before all this, and 472 after. Two choked looks are now needed, none counts once video is on its way
back, and audio is spared at a first cut that is mild. The mean is 128, and 26 of the worlds that fall twice have a gap of a second.

**Video came back too slowly.** After 0.3 s of congestion, some calls went without it for 15 s. Steps now double once four have done no harm, so it is 9 s at most. With the capacity
down for good, 64% of hit calls stayed usable against 63% (72 worlds). Beginning after 2 s instead of 5 took that to 55%, so the wait stays.

**Wrong guesses.** That the ration should not grow while a queue stands: we built it, and only later ran without it. That large bundles were what locked audio out: holding them to 420 bytes changed nothing that we could tell from chance. That shrinking the ration while a queue
stands would drain it: 47 worlds against 46, since the rate was at its floor already. And our earlier finding that audio needs ten tries a second was an effect of the
standbys' probes, which filled the link by themselves.

The ration's own test asked for nine tries a second at the lowest rate. It now asks for four, and no gap over 240 ms, which is a weaker guarantee that we chose.

**What is left** is mostly under 400 kbit/s, of which acknowledgements and probes take 60 to 190. Below 104 kbit/s no packet of video fits in the queue at all.
