# A storm of resends never ended

Status: mended

**How it showed.** In the first long run of real stacks the relays stalled, and then dropped thousands of packets a second as over the rate, for minutes.
One pause of 2 s did the same to a pion call with 160 kbit/s of video. After 40 s its TURN senders were still at their limit of 20 Mbit/s, and lost 4% of their audio.

**Cause.** pion asks for each lost packet ten times a second until 512 more have come, and its receiver got many of them again and again. The resends exceeded the reservation, so new video was dropped, which it then asked for too.
They use RTX, with new numbers, so the filter of duplicates passed them.

**Fix** (`rtp/src/resends.rs`, for ICE and TURN). Each round of resends makes that stream's timestamps go back. Once they go back three times as fast as time passes, each frame may be resent only once. The rest is dropped before it is charged.

| after one pause of 2 s | before | after |
|---|---|---|
| packets into the overlay by TURN, in 4 s (740 before the pause) | 9,500 to 12,100, to the end of the run | 820, and 740 after 26 s |
| dropped as over the rate by ICE, in 40 s | 20,281 | 35 |
| audio by TURN in the last 4 s, of 200 | 192 | 200 |

| other option | why not |
|---|---|
| Drop resends of frames that are over 400 ms old | the rest can still be four times the rate, and libwebrtc probes with old packets |
| A small budget for a stream in a storm | it is spent on the oldest frames, so a new loss is not repaired |

**A wrong guess.** werift was suspected first, since it asks every 5 ms. But it stops after ten tries, and its calls recovered at once.

**Tests.** Those of `resends.rs`.
