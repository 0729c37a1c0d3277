# The other ways in

Code: `daemon/tcp/threads.rs`, and `bench/connections.rs` for the benchmark.

## The problem

Only UDP with no loss had been timed. One invalid run [had suggested](../../experiments/where-a-packets-time-goes.md#the-other-ways-in) that the thread which reads TCP connections was the limit, and that admission did not see it.
The lab's callers on TCP cost more than the relay, so `meshline bench relay` got `--last-mile tcp`, `tls` and `lossy`. Its parties have real connections, and every packet is checked.

## TCP was the worst gap

In profiles of 200 calls, the connections' thread had 63% of the relay's time for TURN on TCP, and 70% for ICE on TLS. Three things were wrong with it:

| | now |
|---|---|
| **admission did not count it.** A lane looked a quarter busy while that thread was nearly full | its time for calls is added to the lanes' `busy` |
| there was one for TURN and one for ICE and the library, however many lanes the relay had | each has as many threads as the lanes have. They take new connections in turn |
| it woke for each packet, and woke the lane with a system call for each | it has a beat of 1.4 ms while input is frequent, and a bell is rung only once until it is hushed |

**Which time counts.** Anyone can fill such a thread with junk, and that must not make the relay refuse calls. So a thread counts the frames that it writes to parties, which have been policed, and charges its time in the proportion of twice those to all its frames.

| option | why not |
|---|---|
| run the connections on the lane's own thread | it would be cheapest, and counted by itself. But a tunnel's lane is known only from its first frame, and the dating of input depends on the runtime's order of polling |
| a fixed factor for a caller on TCP | TLS, video and the host each change it |
| the greater of the lane's time and the thread's, in place of their sum | right only where cores are spare. The sum admits too few calls on TCP there, which is the safe error |
| several frames in one write | each frame expires by itself, and audio has only one to write at a time |

## `connect`

Two processes had one call through the lab, on a crowded host, in three runs of 3 s. Nothing was lost. The emulated last miles take about 20 ms.

| | % of a core, each | µs for a packet sent and one received | delay in ms: median; slowest 1% |
|---|---|---|---|
| silent | 0.12 to 0.14 | | |
| audio | 0.88 to 1.00 | 94 to 106 | 21; 26 to 28 |
| and video of 1.3 Mbit/s | 2.1 to 2.3 | 57 to 62 | 23; 30 to 32 |

With one call there is nothing to batch, so that is the cost of waking. It was left.
