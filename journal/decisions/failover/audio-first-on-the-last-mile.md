# Audio first on the last mile

*Figures are from the simulator, at `de6200a` and working copies near it.*

**The problem.** Behind a narrow uplink with a deep buffer, the library did worse than plain UDP. It saw the congestion and ignored it,
audio waited behind video, and the app was told nothing. `narrow-uplink.toml` had gaps of 15 s.

**The choice.** Each direction gets the links' estimator and queues ([how](../../history/paths-and-hops-in-full.md#the-last-mile)). That replaced the repair budget's
own idea of congestion, and the caller's trickle. Audio is never queued, so a wrong estimate can cost only video.

Audio delivered in time, in percent, with Meshline / as plain UDP (`crates/testing/sim/tests/never_worse.rs`, 8 calls of 40 s for each cell):

| one party's last mile | up, app follows its rate | up, app ignores it | down, app follows |
|---|---|---|---|
| 1.1 Mbit/s up, 2 s buffer | 99.8 / 2.0 | 99.8 / 2.0 | 100 / 100 |
| 1.1 Mbit/s down, 2 s buffer | 100 / 100 | 100 / 100 | 99.9 / 1.7 |
| 0.2 Mbit/s up | 94.2 / 0.1 | 93.3 / 0.1 | 100 / 100 |
| a policer of 1.2 Mbit/s | 100 / 98.7 | 100 / 99.2 | 100 / 99.1 |
| Wi-Fi with loss and stalls | 100 / 97.7 | 100 / 97.9 | 100 / 98.1 |
| a rate that swings tenfold | 97.2 / 52.2 | 97.1 / 44.8 | 100 / 98.7 |
| slow, and stops for seconds | 80.4 / 4.8 | 82.6 / 7.0 | 89.8 / 31.3 |
| fast, and stops for seconds | 92.8 / 91.5 | 94.7 / 93.9 | 91.9 / 90.5 |

The traces are generated. No recorded trace was tried.

**What it costs.** On fast links that swing or stop, less video arrives than as plain UDP: 61% against 75%, and 78% against 91%.
After a cut the rate climbs for seconds, while the link may be back at once.

**What is still worse than plain UDP.** A packet of audio takes about 190 bytes on the wire, against about 140. Where a link carries little more than audio,
the queue that a stop leaves therefore takes longer to drain. Calls *without video* show it, here over six fresh pairs of traces of each kind:

| the uplink swings between, in Mbit/s, and stops | most points lost against plain UDP, up | down |
|---|---|---|
| 0.15 and 1.5 | 7.7 | 1.4 |
| 0.25 and 2.5 | 2.4 | 0.9 |
| 0.4 and 4, or faster | 0.7 | 0.2 |

Calls with video did no worse than plain UDP on any of those 36 pairs.

**Tried on the way.**

| idea | result |
|---|---|
| Cut at 6% loss, to find a policer sooner | A relay that lost 10% then cut everyone's video: of calls hit by a lossy relay, 70% stayed usable against 81% before. At the links' 30% it was 75%, with the reports of [the witness](a-witness-for-the-edge.md), and the policed callers did as well. Dropped |
| After a stall, send what has waited at twice the usual rate | The longest gap behind 100 ms stalls averaged 165 ms over 12 seeds, and 160 without. It bought no audio. Dropped |
| Let audio into the middle of a key frame | When an uplink fell to 1.1 Mbit/s, audio's longest gap went from 245 to 147 ms. In `narrow-uplink`, 92 to 97% of calls had usable audio before, and 99 to 100% after. Kept |
| Hold audio back while acknowledgements show a queue of over 400 ms | They arrive late themselves, so it held on after the queue had gone: 68.0% against 70.8% on a link that stops for 2 s in 8. Dropped |
| Bundle audio while nothing is acknowledged | 68.0% to 70.8% on that link, where plain UDP has 76.2%. Kept |
| Parity for audio on a limited link | No gain. Dropped |
| Raise the rate only while it is used | 1 to 3 points more audio on the slowest traces, and about 1 less video elsewhere. Kept |

**Two bugs of our own making.** The policer charged an app's last large frame at the new minimum rate, and then dropped its small ones for 0.6 s.
And the receiver's circuit breaker took each probe of a policer for a relapse, so video stayed at the minimum for up to 8 s after the link had healed.

**Later: the cut in a key frame delayed everyone.** It applied on a perfect last mile too, and even with no audio to wait for. `bench relay` showed video's p99 rising from 3 to 22 ms,
and the simulator a p99 of 39.4 ms beside a median of 24.2. Now a burst is cut only on a leg that has shown 4 ms of queue, and only while an audio packet is due: the p99 is 24.9 ms.
In `narrow-uplink` all calls kept usable audio on four seeds, before and after. A leg that falls from over 50 Mbit/s to 1 just before a key frame is no longer protected.
