# The baseline

**Commit `e03f685`** is the first at which we ran the whole job on real processes on a quiet machine: calls
admitted, steered, repaired and checked, in the lab and in the simulator. Later versions are measured
against it. (The lab had landed a few commits earlier, but only on a machine too busy for its runs to be valid.)

**The benchmark** uses only the public commands, so it runs unchanged on any later version:

    cargo build --release
    target/release/meshline lab run scenarios/steady.toml --world WORLD --out out/steady
    target/release/meshline lab run scenarios/single-failures.toml --world WORLD --out out/failures

The figures are `cpu.calls_per_core` of the first, and `faults[].usable_share` of the second.
Three runs in a row, on 32 cores of an AMD EPYC, with round trips measured by WonderNetwork:

| | run 1 | run 2 | run 3 | simulator |
|---|---|---|---|---|
| steady: calls for each core | 204 | 215 | 213 | |
| steady: usable | 100% | 100% | 100% | 100% |
| steady: longest gap, ms | 59 | 94 | 151 | 42 |
| single failures: usable, of those hit by the worst fault | 89.5% | 96.5% | 99.6% | 100% |
| single failures: longest gap, ms | 834 | 225 | 766 | 150 |
| single failures: met its `[expect]` | no | no | no | yes |

The simulator's column is from a few commits earlier.

**What it told us.** The logic was right the first time that it ran whole, and the machine was the problem.
The long gaps in the lab fell on calls that no fault had touched, which pointed away from failover. And
210 calls a core is over 20 µs for each packet that a caller sends, in code that forwards a frame in well
under one: at a thousand calls over 18 relays, the cost is waking up and system calls.
