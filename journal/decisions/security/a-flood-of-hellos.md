# A flood of hellos

**The problem.** The test of floods failed once on a busy machine: during 6,000 unfinished joins a second, a new call never got in.
At `a05aa4a`, confined to two cores with 3 and with 12 busy loops, it failed both times; on one core it passed three times of three. The logs said
"takes no new calls, being 92% busy". Hellos were paced to 4,000 a second, which we had taken for half a core. With its token, one costs
0.37 ms, so the pace was no limit at all. The lane never slept, and was [strained](../admission/refusing-for-want-of-processor-time.md).

| option | why not, or why |
|---|---|
| a slower pace for all | the callers of a dark site would wait several times as long |
| a slower pace for a network that has many waiting | a crowd behind one address looks the same, and forged addresses pass |
| **ration only the answers that nobody takes up** | a crowd takes up its offers and a flood does not, whatever its addresses |
| **leave hellos out of the measure of load** | a ration is a share of a *whole* core, and whoever has a token can finish handshakes too. Hellos give way when a lane is behind, so they take no time that a call needs |

Only the last two were built, so the choice rests on these reasons. With both, at `4b7616c`, the test passed twelve times of twelve on the same cores with the same
loops. No packet was lost, the longest gap was 163 ms, and the slowest new call took 105 ms. A real crowd is no slower: in the benchmark, on a busy machine,
40,000 callers were in after 4.3 and 3.8 s, against 4.0 and 4.3 s before.

**Cookies.** The ration alone would make a flood from forged addresses worse: a real caller would share 500 answers a second with it, and not 4,000.
WireGuard demands a cookie of everyone under load. Here one is offered, and only improves a hello's place. So a crowd that can be served
anyway loses no round trip, and earlier callers and relays need no change.

In virtual time (`trunk/tests/stories/floods.rs`), under 20,000 forged hellos a second and with a round trip of 80 ms, the flood gets at most 500 key exchanges
a second. 2,400 callers who dial together are in within 0.7 s, or within 0.8 s if they need cookies.

On real processes, with the test changed for the occasion to send from 4,000 addresses, at a load of about 65 on 32 cores. Each row is the worse of forged hellos and joins:

| a second | runs | packets lost | longest gap, ms | new call within, ms |
|---|---|---|---|---|
| 6,000 | 7 | 0 | **220** in one run, and 35 in the other six | 77 |
| 40,000 | 1 | 0 | 74 | 76 |
| 100,000 | 1 | 0 | 27 | 76 |
| 300,000 asked for | 1 | 0 of forged hellos, at 237,000 | **323** | 2,037 with forged hellos, and **never** with joins |

The gap of 220 ms is unexplained, since that run's log was not kept. In the last row the relay was over 90% busy without its handshakes, and refused calls. Reading hellos and
sending cookies are counted as work.

**What failed.** At first 500 cookies could be given at once, and that crowd took 1.7 s, since most had to wait for a later round of hellos.

**What is left.** One who finishes every handshake, at the same cost to themselves, can still take all of a lane's spare time. A crowd behind one address
competes for cookies with a flood from one host.
