# A slower beat on a crowded host

**Problem.** Sixty relays of one site on an eight-core virtual machine used 4.8 cores for 53,000 datagrams a second, and only 6.3 for 135,000.
So most of the cost was not the datagrams'. It was the wake-ups': each relay made a turn every 1.4 ms for two or three datagrams.
With hundreds of processes a wake-up took 65 to 70 µs, spread evenly over all the code that it ran. We take that for cold caches; the machines had no hardware counters.

**The choice.** A lane measures how late its timers are, which shows how long it waits for a core. Each 100 µs beyond the usual adds 1.6 ms to the longest interval between turns, up to 5 ms (`daemon/lanes/beat.rs`).
A host that gets later thus does less work. Nothing changes on a quiet host, or for a lane that fills a turn of 40 datagrams sooner.

These are two sites of 60 relays on eight cores, by `scripts/rehearse-hosts`, for 19 s. Each is one run, on a machine whose other cores were busy.

| 436 calls | relays' cores | delay p50 / p99, ms | false silences | needless changes of edge |
|---|---|---|---|---|
| at most 1.4 ms, as before | 5.45 | 8.3 / 82 | 1,436 | 36 |
| **up to 5 ms** | 4.40 | 6.3 / 23 | 25 | 0 |
| the same, with relays as batch jobs (`SCHED_BATCH`) | 4.29 | 7.0 / 25 | 7 | 0 |
| **579 calls, as batch jobs** | | | | |
| up to 5 ms | 4.61 | 7.1 / 30 | 84 | 2 |
| up to 10 ms | 3.85 | 11.2 / 39 | 21 | 12 |

Ten milliseconds is cheaper still. But a trunk takes a timer that is 8 ms late for a stall of its host, and counted 12,920 stalls against 663. So it is 5.

**What it costs.** On a noisy host, a lightly loaded lane adds up to 2.5 ms to the mean delay, in place of 0.7.

## Also tried

| | |
|---|---|
| huge pages for the heap | 65 against 67 µs for a wake-up. Not kept |
| one grid for the main thread's periodic tasks | Kept. An idle relay's main thread woke 40 times a second. The gain was not measured by itself |
| logging a stall only every 2 s, unless it is twice as long | Kept. A thousand late relays had logged 922,000 in 90 s |
| a longer liveness margin on a host that is often late | 47% of calls usable against 60% with 265 relays, and 5% against 12% with 1,000. Not kept |
