# A table of the main number, by kind of fault and of call

**The problem.** The sweeps look for broken promises in odd worlds. Their usable share mixes all faults and all callers, so it did not say what to mend.
Library audio on a cable was nearly perfect, and hid that a browser's video on a radio stayed usable in only two calls of three.

**The choice.** `meshline sim faults` runs one world of ten cities and 252 calls, once for each kind of fault and each seed. [The manual](../../../docs/test/simulator.md#the-fault-table) has the table.

| option | |
|---|---|
| one fault in each run | it hits an eighth of the calls, so a cell would cost eight times as much |
| eight faults in turn, judged by the report's rule | that rule counts loss over the whole call, so a call that is hit twice is charged with both |
| **eight faults, with the others' windows counted as quiet time** | chosen (`check/src/judge/hit.rs`). For a call that is hit once, it is the report's rule |

**What we got wrong.** A call that is hit by six faults has little quiet time, and we stretched a chance loss in it over the whole call. Calls that had lost 9 packets of 2,044 were called unusable.
The estimate is now never more than the call really lost.

**Its cost.** A row takes about 80 core-seconds for each seed. We hoped that a profile would show a cheap gain, but it is flat.
Copying memory takes 7%, ciphers about 6%, allocation 3%, and no function of ours over 2%. So the command can run single rows and columns instead. The audio columns alone take a few seconds.

**The sweeps did not gain with the table.** Of 700 seeds of the second sweep from 93,000,000, 6 failed before the changes for lossy relays, policers and dark sites, and 11 afterwards.
One was mended, and six are new. Three of those pass with the three changes switched off: 147, 195 and 571, all worlds of two sites with lone relays. They were not traced.
Two fail either way, and have a narrow last mile, which [the judge now excuses less](leaving-out-a-last-miles-packets.md). The sixth passes either way on an earlier commit.

The first 1,500 of those seeds were then run three ways:

| relays | judge | seeds that fail | promise 1 | promise 4 | usable, of the calls hit |
|---|---|---|---|---|---|
| `161ee140` | with allowances | 18 | 10 | 9 | 78.8% |
| `f72049da`, which fares the same | by packets | 23 | 10 | 14 | 78.8% |
| `25e2367e` | by packets | 28 | 10 | 19 | 79.9% |

So half of the rise is the judge's. Between the last two rows, ten seeds began to fail and five ceased to, which chance alone does about three times in ten.
Seven of the ten have tight links, so we suspected the new copies and probes. [It was chance](../../experiments/what-the-sweeps-still-find.md).
