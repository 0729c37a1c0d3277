# Earlier runs in the lab

There are [later ones](../history/the-lab-beside-the-simulator.md). These show how much depends on having the machine to itself.

## On a quiet machine

Three in a row at `530891a`, one lab at a time, on 32 cores of an AMD EPYC, with round trips measured by WonderNetwork.
At `30d2e60` these five and `steady` meet their `[expect]` in the simulator.

| scenario | run | result | usable | usable, worst fault | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|---|
| single-failures | lab 1 | met | 100.0% | 100.0% | 157 | 94 / 156 | 0.000% | 1.20 |
| | lab 2 | met | 100.0% | 100.0% | 158 | 94 / 156 | 0.000% | 1.20 |
| | lab 3 | met | 100.0% | 100.0% | 159 | 94 / 156 | 0.000% | 1.20 |
| lossy-links | lab 1 | met | 100.0% | 100.0% | 137 | 58 / 163 | 0.002% | 1.21 |
| | lab 2 | met | 100.0% | 100.0% | 169 | 58 / 157 | 0.000% | 1.21 |
| | lab 3 | met | 100.0% | 100.0% | 104 | 59 / 155 | 0.000% | 1.20 |
| lossy-long-haul | lab 1 | met | 100.0% | - | 68 | 169 / 207 | 0.016% | 1.41 |
| | lab 2 | met | 100.0% | - | 67 | 169 / 208 | 0.025% | 1.41 |
| | lab 3 | met | 100.0% | - | 67 | 169 / 208 | 0.012% | 1.41 |
| surge | lab 1 | met | 100.0% | 100.0% | 146 | 58 / 127 | 0.002% | 1.14 |
| | lab 2 | met | 100.0% | 100.0% | 140 | 58 / 132 | 0.000% | 1.14 |
| | lab 3 | met | 100.0% | 100.0% | 144 | 58 / 132 | 0.006% | 1.14 |
| herd | lab 1 | met | 100.0% | 100.0% | 153 | 65 / 116 | 0.000% | 1.18 |
| | lab 2 | met | 100.0% | 100.0% | 133 | 65 / 86 | 0.001% | 1.18 |
| | lab 3 | met | 100.0% | 100.0% | 159 | 65 / 92 | 0.001% | 1.18 |

**The same code did far worse just before, on a shared machine.** With two or three labs at once, beside the check from outside,
`herd` and `single-failures` were invalid (0% usable), `surge` missed (30% usable), `lossy-long-haul` missed its 99th percentile
(230 ms against 220), and only `lossy-links` passed.

## Before pacing

These are three rounds in a row at commit `a97b32c`, on 32 cores of an AMD EPYC, with etcd and with round trips measured
by WonderNetwork. The script runs one lab at a time. **To save time we ran three at once, and that was too many:**
`herd`, `steady` and `control-chaos` overlapped, the lab fell behind, and seven runs were invalid. So this table
does not show that those three scenarios pass; their later runs are below it. The other five met their `[expect]` three times out of three.

| scenario | run | result | usable | usable, worst fault | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|---|
| single-failures | lab 1 | met | 100% | 100% | 171 | 95 / 158 | 0.000% | 1.18 |
| | lab 2 | met | 100% | 100% | 163 | 95 / 159 | 0.000% | 1.18 |
| | lab 3 | met | 100% | 100% | 164 | 95 / 158 | 0.000% | 1.18 |
| | simulator* | met | 100% | 100% | 153 | 92 / 152 | 0.000% | 1.19 |
| first-failures | lab 1 | met | 100% | 100% | 132 | 94 / 111 | 0.000% | 1.20 |
| | lab 2 | met | 100% | 100% | 133 | 94 / 112 | 0.002% | 1.20 |
| | lab 3 | met | 100% | 100% | 138 | 94 / 112 | 0.000% | 1.20 |
| | simulator | met | 100% | 100% | 134 | 92 / 108 | 0.000% | 1.21 |
| lossy-links | lab 1 | met | 100% | 100% | 136 | 60 / 167 | 0.001% | 1.20 |
| | lab 2 | met | 100% | 100% | 169 | 60 / 161 | 0.001% | 1.19 |
| | lab 3 | met | 100% | 100% | 126 | 60 / 161 | 0.001% | 1.19 |
| | simulator | met | 100% | 100% | 136 | 57 / 152 | 0.001% | 1.19 |
| lossy-long-haul | lab 1 | met | 100% | | 70 | 170 / 210 | 0.020% | 1.40 |
| | lab 2 | met | 100% | | 102 | 171 / 211 | 0.019% | 1.40 |
| | lab 3 | met | 100% | | 79 | 171 / 210 | 0.016% | 1.40 |
| | simulator* | met | 100% | | 67 | 166 / 204 | 0.014% | 1.40 |
| surge | lab 1 | met | 100% | 100% | 172 | 59 / 81 | 0.141% | 1.11 |
| | lab 2 | met | 100% | 100% | 170 | 59 / 83 | 0.151% | 1.11 |
| | lab 3 | met | 100% | 100% | 162 | 59 / 80 | 0.153% | 1.11 |
| | simulator | met | 100% | 100% | 139 | 57 / 74 | 0.137% | 1.11 |
| control-chaos | lab 1 | met | 99.8% | 98.7% | 199 | 58 / 144 | 0.015% | 2.50 |
| | lab 2 | **invalid** | 99.8% | 98.5% | 201 | 60 / 159 | 0.013% | 2.50 |
| | lab 3 | met | 97.0% | 75.0% | 702 | 58 / 148 | 0.045% | 2.55 |
| | simulator | met | 98.2% | 86.8% | 290 | 56 / 138 | 0.041% | 2.64 |
| herd | lab 1 | **invalid** | 0.0% | 0.0% | 4,795 | 66 / 228 | 8.228% | 1.15 |
| | lab 2 | **invalid** | 0.2% | 0.0% | 3,011 | 67 / 304 | 7.553% | 1.12 |
| | lab 3 | **invalid** | 3.1% | 8.3% | 1,811 | 67 / 192 | 4.174% | 1.12 |
| | simulator* | met | 100% | 100% | 127 | 63 / 118 | 0.015% | 1.17 |
| steady | lab 1 | **invalid** | 12.2% | | 8,801 | 91 / 333 | 19.709% | 1.21 |
| | lab 2 | **invalid** | 12.7% | | 4,486 | 113 / 354 | 9.578% | 1.28 |
| | lab 3 | **invalid** | 32.4% | | 2,329 | 86 / 246 | 3.304% | 1.29 |
| | simulator | met | 100% | | 43 | 78 / 152 | 0.000% | 1.16 |

\* At `6dcc28f`, a few minutes earlier.

`herd` and `steady` broke down together, 5 to 12 s after `steady` began beside the other two. With the machine to itself,
`steady` passed three times out of three at `c5bb0a7` (longest gaps of 49, 47 and 60 ms), and `herd` at `e03f685`.

### Those three again, one at a time

At `7b1bffb`, three rounds in a row. The machine's host was busy: its cores waited 53, 159 and 27 s in all during the
three rounds, against 2 to 5 s at `e03f685`.

| scenario | run | result | usable | usable, worst fault | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|---|
| steady | lab 1 | **missed**: 2 reroutes for a call, against 1 | 100% | | 107 | 81 / 158 | 0.000% | 1.17 |
| | lab 2 | met | 100% | | 59 | 80 / 157 | 0.000% | 1.16 |
| | lab 3 | met | 100% | | 59 | 80 / 158 | 0.000% | 1.16 |
| control-chaos | lab 1 | met | 98.5% | 87.8% | 594 | 58 / 141 | 0.035% | 2.52 |
| | lab 2 | met | 98.5% | 88.3% | 313 | 58 / 141 | 0.034% | 2.53 |
| | lab 3 | met | 98.2% | 85.3% | 303 | 58 / 141 | 0.035% | 2.52 |
| herd | lab 1 | **invalid** | 0.2% | 0.0% | 1,963 | 67 / 222 | 4.859% | 1.16 |
| | lab 2 | **invalid** | 26.0% | 29.9% | 1,776 | 69 / 190 | 1.592% | 1.17 |
| | lab 3 | **missed** five bounds, `admission` among them | 94.7% | 94.8% | 828 | 67 / 152 | 0.140% | 1.17 |

**`herd` does not stand a noisy machine.** On another, where threads were held up for 30 to 100 ms every few seconds, it failed at
`e03f685` (93% usable) as well as at later commits (85%, and 74% in an invalid run). A stall looks like a failure, and the replays and
detours that follow overflow backups that are already 85% full. Ignoring signs of congestion for 700 ms after any silence was tried, and was worse
(43%, also invalid), since real congestion often begins with one. Frames are now [paced onto each link](../decisions/admission/pacing-onto-a-link.md), which has every later run:
in the simulator a stall no longer sets off a storm, and a relay that [falls behind](../decisions/admission/a-relay-that-falls-behind.md) drops video. On a machine with too few cores for it, `herd` still fails.

On a quiet host (1 to 2 s of waiting), three runs in a row at `ce139ec`:

| scenario | run | result | usable | usable, worst fault | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|---|
| herd | lab 1 | met | 100% | 100% | 177 | 66 / 134 | 0.033% | 1.16 |
| | lab 2 | met | 100% | 100% | 145 | 66 / 87 | 0.013% | 1.16 |
| | lab 3 | met | 100% | 100% | 151 | 65 / 91 | 0.015% | 1.16 |
