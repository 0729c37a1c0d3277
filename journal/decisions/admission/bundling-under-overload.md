# Bundling under overload, and what else kept the rows at peak load from their aims

**The problem.** After [the first redesign](overload-makes-less-work.md), [12 of 31 rows](../../experiments/peak-load-before-and-after.md) of `meshline bench peak` met their aim three times of three.

**How the causes were found.** Each relay's `/v1/status` was read every 50 ms through a row, which gave a timeline of backlog, datagrams, signals and drops. `perf` covered the 160 ms of a takeover.
The runs had eleven cores of a machine whose others were all busy, and a core's speed changed by up to 1.4 times within seconds. Most used the optimised debug build.
**Each figure here is one run,** so only large differences mean anything. The steps are in the order in which they were added.

| row | what the timeline showed | change | before; after |
|---|---|---|---|
| `three-crash` | the takeover went well. The survivors then stayed at 100% for two seconds, and suspended calls | bundling | 66% of the calls hit usable; 100% |
| `one-overload-video` | no timeline was taken before | bundling | 70% usable by audio; 100%, and with three packets its video too |
| `three-crash-webrtc-video` | 170,000 packets a second went between the survivors, for 85,000 delivered | waivers | 12% of those hit and 2% of the others; 48 and 100% |
| the same | one survivor found the dead relay 225 ms after the other | less patience with its own overload | 48%; 98%. The first ran under `perf` |
| `neighbour-dark` | with all guests let in, 70% of all calls were suspended | quick decoding, and a rush suspends only as many as came | 24% of the neighbour's own; 97% |
| the same | 280 of its own callers fled before they heard that it was overloaded | saying so at once, and suspending a rush's callers by name | 97%; 100% |
| `one-double` | five datagrams were sent to each caller in the first 350 ms, most of them answers to probes | one answer for the probes in a backlog | the backlog reached 276 ms; 146 |

## Bundling

A lane at its limit had nothing to give but video and whole calls. Yet most of an audio packet's cost is its datagram's: the kernel, the seal and the acknowledgement.

| option | a lane's busy share | longest wait |
|---|---|---|
| a timer of 40 ms, so two packets | 99% fell to 67% | 40 ms |
| **the packet that comes 50 ms after the last datagram closes the bundle, so three** | twice the callers of a lane that was 70% busy took 84%, where 135% was due | 40 ms |

The overload then ends, the load returns, and the lane is overloaded again, about twice a second. That needs no controller, and the backlog mostly stays under 45 ms.

- The edge first waited for the caller to agree. That answer is at the tail of the backlog, so nothing was saved when it mattered. Now the edge begins once it has told the caller, and stops if the caller turns out to be an older one.
- At a third of the datagrams, a run of losses looked like a dead edge. A caller stops bundling while an acknowledgement is overdue.
- A status could hold up a failed-over caller's first audio for 70 ms. Audio that ends a gap now leaves at once. This was found by reading the code, and its gain was not measured.
- Bundling made a lane look idle, and it admitted new calls in mid overload. Such readings are now scaled back up.

**What it costs.** A call on a path of over 260 ms is late while it lasts. An edge that dies while overloaded is found 200 ms later, as before, but a lane now says so at a smaller backlog.

## WebRTC lending

An edge sends a WebRTC party a packet only while it holds a lease of 52 ms from its standby. Otherwise it lends the packet to the standby, which hands it back. A backlog of 30 ms at either relay ends the lease,
and lending then triples the work that caused the backlog. A site of two has no leases, which is why only larger ones collapsed.

A longer lease for an overloaded relay would not be safe: the edge can't know that the standby has seen its flag. So the edge asks, and the standby promises to take no packet of the next second.
If the edge dies in that second, what is sent to it is lost, as in a site of two. Relays with different numbers of lanes gave each other no waiver ([they do now](catching-up-after-a-takeover.md)), and neither do those of `61ee3f41`.

## The cost of a takeover

Decoding was about half of the work on tickets and signals: Postbag's reader allocates for each struct, and passes each byte through every struct around it.
`wire/message/reader.rs` reads from a slice, and leaves anything unusual to Postbag. A sibling's caller now costs about 26 µs. The rest of a takeover is the packets themselves.

## Admission

The least of a second's readings let calls in during a core's best second, and they stayed. Lanes with a limit of 74% were up to 91% busy at the fault. With the new rule some still were, so its gain is not shown.

| rule | calls in the simulator's `starved` world, mean of 10 or 12 seeds |
|---|---|
| as before | 75 |
| work counted in packets, and the median of four seconds | 68 |
| the lower quartile, and a quarter of bundling's saving counted on | 73 |

Counting on bundling raised a site of two's limit from 44% to 48%. On real lanes the longest gap then came to 180 to 193 ms, so it was taken out again, though one run without it still had 188. Siblings now report packets, since their bandwidth overstated video.
No rule helps against a core that slows after its calls are admitted: in one run of `two-crash` the same calls went from 50% of a core to 77%, and 80% of those hit stayed usable.

## Attacks

| attempt | result |
|---|---|
| a forged ticket from another site | it claimed room, and once there was none it made the lane say that it was overloaded. The ticket is now opened first, and its own rate counts |
| asking for room with a token and no call | it kept out new calls and guests. It now keeps out only others who ask |
| 40,000 pings and unknown sessions a second, or up to 500,000 random datagrams, at a full lane | no call was harmed. They came from one address in batches of eight, which the kernel makes cheap. A flood from many was not tried |

## Wrong guesses

- That too much WebRTC video was admitted. It was lending.
- That a rush's suspension spoilt the audio in the `starved` world with ten more video calls. Two changes to it altered nothing: the edge had been overloaded before it died, so it was found late.
  They stayed, on argument alone: only a rush of guests spares the lane's own video, and a sibling's callers are suspended only from 220 ms.
- That the simulator's prices made an edge's crash too kind. With the same rules the two now agree, as below. What it lacks is a core whose speed varies.

| | real | simulated, at a quarter |
|---|---|---|
| `three-crash`: longest gap, ms | 164 to 193 | 165 |
| `neighbour-dark`: the same | 318 to 369 | 301 |
| `two-crash-webrtc-video`: usable | 96.5 and 99.5% | 98.3% |
| `three-crash-webrtc-video`: usable | 92 and 98% | 96.4% |

## The sweeps

| 750 fresh seeds each, from 9,201,000, 9,202,000 and 9,203,000 | usable of the calls hit, at `61ee3f41` and after | seeds that failed |
|---|---|---|
| plain | 86.2%, 86.9% | 6, 6 |
| `--realistic` | 82.0%, 81.9% | 7, 8 |

The new side has every change since that release. `last-mile`, `lossy-links` and `lossy-long-haul` keep 97, 100 and 100% usable on both sides. But `last-mile` now loses 376 packets of 5.8 million, against 35, which [is within the seeds' scatter](the-first-moments-of-an-overload.md#other-checks).

## What is left

- **The rows with a crash and WebRTC video can meet 99% only by luck.** A party loses what it sends for about 70 ms, of which 20 are its round trip and 25 the margin. A key frame in that time is over 1% of a call of 16 s.
  There is one every 2 s in each direction, so 7% of video calls, or 1.75% of all, are unusable at any load. A browser would resend those packets, but the emulated client does not.
- WebRTC parties can't bundle, and go on sending while suspended. At twice the work 30% stayed usable, up from none once their keepalives were rarer and a second step could come sooner. At 1.3 times with video, 66% kept their audio: video was too small a part of the cost.
- `one-double` keeps either all calls or 34 to 40%, by whether its first backlog reaches 130 ms. Its aim is 35%.
  Suspending fewer at first, by half of what bundling saves, left none usable in its one run, and was taken out.
- Admission does not count the takeover's own 26 µs for each caller. A lane with several times as many callers would need that.
- The repair allowance and the deferred tickets were not measured alone again.
