# Single file on a narrow link

**The problem.** Of the 85 seeds in 10,000 that broke a promise at `30d2e60`, 48 broke admission in worlds whose links carry 4 to 12 Mbit/s.
Many of them needed no fault at all. So we took the thin worlds with a link of over 110 ms from 3,000 seeds (280 of them), took their faults
away, and counted the video calls that were unusable although a path of under 270 ms existed. There were 13 of 1,047. With the same links
ten times as wide there was 1 of 2,755. Nearly all had lost just over 1% of their video, on links that lose 1%: repair was not running.

**Why.** On a long hop there is no time to resend, so a trunk sends parity: at least one datagram every 42 ms, as long as the longest that it covers.
That is 250 kbit/s for a trunk with any video on it. Three relays at each end have nine trunks, and a braid puts each stream on two of them.
The ledger had allowed four times the loss, which is 4%. So the gate filled, parity was stopped for a second, and the loss came through bare.
Nine thin trunks also have a ninth of the samples each, and often believed that the link lost nothing.

| change, alone | unusable video calls | seeds that broke admission |
|---|---|---|
| none, but for the limit on stretch below | 11 of 1,043 | 5 |
| **all media through one gateway at each end** | **2 of 1,041** | **1** |
| 1 Mbit/s more left free on long links | 9 of 948 | 2 |
| slight loss remembered eight times as long, and parity aimed 12 ms earlier | 10 of 1,042 | 3 |

**What was chosen.** All three, with half that room. On a link of under 20 Mbit/s, media goes in *single file*: every relay hands it to the first
gateway, which sends it to the first at the far end. The price is a hop inside each site, which no ledger counts, so it is done only where one
relay could carry it for every link. The braid stays, over two trunks: with the faults back in, it kept 70.0% of the calls that were hit usable,
against 67.7% without it and 66.7% before. The extra room refuses about 8% of the video calls that these worlds used to admit.

**Who goes first.** With faults, calls that nothing had hit still had gaps of 227 to 307 ms. The gate served the oldest frame first, and frames
on their way round a failure are always older. They now wait in a line of their own, which a link's own frames pass once they are 60 ms old.

| a link's own frames go first | packets lost in `herd.toml` | bystanders with video that were unusable |
|---|---|---|
| never | not run | 3 of 562 |
| **after waiting 50 ms** | **6** | **1 of 565** |
| always | 237 | 1 of 565 |

It goes by age now, and not by the wait, since a frame that met two gates was polite at both.

**Traffic that passes no gate.** In a site of one relay, a caller's standby is at another site. When a link falls silent, each frame is copied to
that standby, which sends it home over a link on the caller's own trunk. One such link was sent 4 Mbit/s of copies on top of its calls. The queue
made every answer late, so each caller probed every 5 ms, and the acknowledgements alone came to 2.3 Mbit/s. The gate is now charged with
those frames, copies are dropped when it is crowded, and a caller behind a queue probes more slowly. In 368 thin worlds that have a site of
one relay or an outage, the packets dropped by links that no fault touched fell from 7,229 to 802.

**Also found.** A call whose best path was full was sent on any path of up to 255 ms. Where the best took 29 ms, the wait for its first packet was
itself a gap of over 200. It may now go at most 140 ms out of its way. And video is refused where the best path is
short enough for audio, but so thin that key frames would take over 290 ms (seed 474: 200 ms, and 4.3 Mbit/s).

**Wrong guesses.**
- *That limiting how far older frames may jump the queue would do.* With a limit of 30 ms the same gaps remained, since the line hardly moved:
  admitted audio took most of the link.
- *That a lone video stream needs no room kept for it.* Its key frames drain only as fast as the audio lets them. Our first rule for that refused
  video on a link of 3 Mbit/s with one other call on it, and a test of TURN caught it.
