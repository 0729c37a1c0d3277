# A flood of hellos

**The problem.** The test of floods failed once on a busy machine: during 6,000 unfinished joins a second, a new call never got in.
At `a05aa4a`, confined to two cores with 3 and with 12 busy loops, it failed both times; on one core it passed three times of three. The logs said
"takes no new calls, being 92% busy". Hellos were paced to 4,000 a second, which we had taken for half a core. With its token, one costs
0.37 ms, so the pace was no limit at all. The lane never slept, and was [strained](refusing-for-want-of-processor-time.md).

| option | why not, or why |
|---|---|
| a slower pace for all | the callers of a dark site would wait several times as long |
| a slower pace for a network that has many waiting | a crowd behind one address looks the same, and forged addresses pass |
| **ration only the answers that nobody takes up** | a crowd takes up its offers and a flood does not, whatever its addresses |
| **leave hellos out of the measure of load** | a ration is a share of a *whole* core, and whoever has a token can finish handshakes too. Hellos give way when a lane is behind, so they take no time that a call needs |

Only the last two were built, so the choice rests on these reasons. With both, the test passed on the same cores with the same loops.

**Cookies.** The ration alone would make a flood from forged addresses worse: a real caller would share 500 answers a second with it, and not 4,000.
WireGuard demands a cookie of everyone under load. Here one is offered, and only improves a hello's place. So a crowd that can be served
anyway loses no round trip, and earlier callers and relays need no change.

In virtual time (`trunk/tests/stories/floods.rs`), under 20,000 forged hellos a second and with a round trip of 80 ms, the flood gets at most 500 key exchanges
a second. 2,400 callers who dial together are in within 0.7 s, or within 0.8 s if they need cookies.

**What failed.** At first 500 cookies could be given at once, and that crowd took 1.7 s, since most had to wait for a later round of hellos.

**What is left.** One who finishes every handshake, at the same cost to themselves, can still take all of a lane's spare time. A crowd behind one address
competes for cookies with a flood from one host.
