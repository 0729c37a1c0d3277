# The other ways in

Code: `daemon/tcp/threads.rs`, and `bench/connections.rs` for the benchmark.

## The problem

Only UDP with no loss had been timed. One invalid run [had suggested](../../experiments/where-a-packets-time-goes.md#the-other-ways-in) that the thread which reads TCP connections was the limit, and that admission did not see it.
The lab's callers on TCP cost more than the relay, so `meshline bench relay` got `--last-mile tcp`, `tls` and `lossy`. Its parties have real connections, and every packet is checked.

## What each way costs

    meshline bench relay turn webrtc --io loopback --media audio --last-mile tcp --calls 150

These are calls for each core, through two relays, **on four cores of a host whose load was 50 to 180**, so compare the rows and not the figures. Loopback charges a sender for its receiver's kernel.
"Now" is the optimised debug build, and "before" the release build of `da657ad9`, in turn with it. That understates the gain. No larger load fits those cores.

| last mile | 20 calls | 150 calls, three runs | before | lost |
|---|---|---|---|---|
| the library, UDP | 153 | 651, 584, 568 | | none |
| the same, losing 5% each way | 172 | 456, 466, 474 | | none, at a p99 of 42 to 44 ms |
| TURN, UDP | 129 | 456, 417, 431 | | none |
| the same, lossy | 137 | 425, 399, 448 | | a tenth: repair is the app's |
| TURN, TCP | 103 | 240, 270, 225 | 250, 157, 190 | none |
| TURN, TLS | 90 | 211, 209, 204 | 221, 186, 159 | none |
| ICE, UDP | 136 | 439, 418, 408 | | none |
| the same, lossy | 130 | 331, 371, 404 | | a tenth |
| ICE, TCP | 98 | 211, 233, 211 | a run that lost half, 198, 165 | none |
| ICE, TLS | 83 | 190, 188, 179 | 200, 163, 162 | 0.01% once |

So loss costs the library a quarter more time, TCP nearly twice that of UDP, and TLS another sixth. The changes below gained about 1.15, from 0.95 to 1.7. They were timed only together.
Runs during a full test suite lost up to 23% with either build, on UDP too, and are left out.

## TCP was the worst gap

In profiles of 200 calls, the connections' thread had 63% of the relay's time for TURN on TCP, and 70% for ICE on TLS. Three things were wrong with it:

| | now |
|---|---|
| **admission did not count it.** A lane looked a quarter busy while the relay used 0.9 of a core | its time for calls is added to the lanes' `busy` |
| there was one for TURN and one for ICE and the library, however many lanes the relay had | each has as many threads as the lanes have. They take new connections in turn |
| it woke for each packet, and woke the lane with a system call for each | it has a beat of 1.4 ms while input is frequent, and a bell is rung only once until it is hushed |

**Which time counts.** Anyone can fill such a thread with junk, and that must not make the relay refuse calls. So a thread counts the frames that it writes to parties, which have been policed, and charges its time in the proportion of twice those to all its frames.

| option | why not |
|---|---|
| run the connections on the lane's own thread | it would be cheapest, and counted by itself. But a tunnel's lane is known only from its first frame, and the dating of input depends on the runtime's order of polling |
| a fixed factor for a caller on TCP | TLS, video and the host each change it |
| the greater of the lane's time and the thread's, in place of their sum | right only where cores are spare. The sum admits too few calls on TCP there, which is the safe error |
| several frames in one write | each frame expires by itself, and audio has only one to write at a time |

**What admission now does.** A site of two was offered 450 calls by TURN on TCP within 3 s, with the relays and the lab on four cores.

| | runs | admitted | usable |
|---|---|---|---|
| before | 5 | 440 to 450. They took 1.35 cores, which no survivor has | 100% |
| now | 13 | 189 to 337. About 290 would fill each relay to its limit of 44% | 100% in eleven, and **97%, with promise 4 broken, in two** |

**Those two were not traced.** In the one that was kept, ten calls had a gap of 200 to 247 ms at the end of the rush, and no packet was lost. The host was crowded, and both lanes were held up for 20 to 47 ms, once with no preemption and no work.
One guess is that the kernel was doubling the table of descriptors, which the sidecar does ahead. The earlier build refused hardly any calls here, so it had none of their retries. With 170 calls and no refusals, the longest gaps were 62 to 89 ms, against 58 to 85.

The median delay of those calls rose from 22 to 25.5 ms, by the lane's beat and the connections'. That several threads raise a large relay's limit follows from the design, and was not measured.

## The sidecar

One run on those four cores gave 25.5 µs a packet with 20 legs. With 300 it gave 15, and lost 3.5% while the sidecar was half idle. [The quiet figure](what-a-sidecars-packet-costs.md) is 10.5, and no program with a port for each leg gets under 6.2. It was left, so its aim is still missed.

## `connect`

Two processes had one call through the lab, on a crowded host, in three runs of 3 s. Nothing was lost. The emulated last miles take about 20 ms.

| | % of a core, each | µs for a packet sent and one received | delay in ms: median; slowest 1% |
|---|---|---|---|
| silent | 0.12 to 0.14 | | |
| audio | 0.88 to 1.00 | 94 to 106 | 21; 26 to 28 |
| and video of 1.3 Mbit/s | 2.1 to 2.3 | 57 to 62 | 23; 30 to 32 |

With one call there is nothing to batch, so that is the cost of waking. It was left.
