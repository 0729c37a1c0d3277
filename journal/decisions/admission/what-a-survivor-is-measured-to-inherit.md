# What a survivor is measured to inherit

Code: `forward/load/processor.rs`, which this left as it was. It follows [what a lane really inherits](what-a-lane-really-inherits.md).

## The problem

A site of two refuses calls at 44% busy. It books 39 points for its sibling, which would make 83, and a fifth more for the burst. [Runs at several loads](../../experiments/where-a-packets-time-goes.md#why-a-site-of-two-admits-no-more) had suggested that this is 3 to 14 too many, and that waking is the cause.

## What was measured

These are the rows `two-crash…`, on eight cores of a virtual machine whose other cores were full, just before a steady packet was made cheaper. Each pair is a lane's percent busy before the crash, and the survivor's from a second or two after it.

| callers | runs | the survivor |
|---|---|---|
| the library | 42 to 81 | as booked |
| WebRTC audio | 44 to 67, 45 to 72, 45 to 71, 42 to 70 | 9 to 16 points less |
| WebRTC, a quarter with video | 44 to 75, 45 to 74, 44 to 78, 43 to 65, 43 to 73, 45 to 75 | 5 to 16 less |

**Waking is not the cause.** A full lane wakes 390 times a second with video, and each costs 30 µs. In one survivor's profiles, before and after, no part doubled but the filter of repeats:

| part | share before, % | times as much after |
|---|---|---|
| packets to clients | 37 | 1.75 |
| reading | 11 | 1.7 |
| heartbeats and trunks | 7 | 1.2. It had sent the standbys' already |
| Ed25519, for new calls | 1 | 0.1 |
| all the rest | 44 | 1.3 |

So a survivor stops being a standby, sets up fewer calls, and has longer batches on warmer caches. The lane can't measure the last of those beforehand.

## The options

| option | result |
|---|---|
| measure the time of waking, in place of the 5% | not built. It is under 5% |
| subtract the work for standbys | not built. It is about 6% of a lane's work, so 3% more calls |
| book 0.85 of a sibling's stock clients | tried as `most_busy = 1`, which moves the limit from 44% to 48 |

| `two-crash-webrtc-video`, in turn | calls admitted | with the default | usable of those hit, % | with the default |
|---|---|---|---|---|
| a steady host | 692, 628, 563, 515 | 643, 612, 485, 476 | 99.1, 98.3, 97.6, 95.5 | 99.4, 98.7, 97.5, 94.5 |
| the survivor has three quarters of its core for 1.5 s | 680, 664 | 538, 551 | **78,** 98.1 | 94.9, 97.1 |

In the run with 78%, a quarter of the bystanders became unusable too. In the runs that admitted under 570, other programs had loaded one lane's core, and the two lanes were uneven.

## The choice

**It stays.** It would admit about 8% more calls, at no clear cost on a steady host. But a survivor at 75% can just bear a core that slows by a third, which rented hosts do, and one at 82 can't.
`policy.most_busy` offers that trade to an operator whose hosts are steady.

## Seen on the way

- **Which calls a crash makes unusable.** Those that were looked at lost only the packets of about 66 ms. That is two frames of video or three, and so 1% of a short call, or of one that had a key frame then. The share therefore depends on how many calls were admitted late.
- **A light lane overrates its sibling.** It scales its own reading, by up to three. In two runs a lane with 17% of its own work refused calls for 8 s, while its sibling had five times as many. By arithmetic its reading must have been 24% or more, probably since other programs' system calls [count as its receiving](counting-the-kernels-receiving.md). Such readings were seen with the old beat too.
