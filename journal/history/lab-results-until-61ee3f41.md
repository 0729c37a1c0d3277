# The lab's results until `61ee3f41`

*Moved here from the manual at `61ee3f41`. Each figure names the commit that it is from.*

## The latest run

Each was run once at `d888579`, on the machine and world described below, beside the hour of endurance.

| scenario | run | result | usable | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|
| single-failures | lab | met | 100.0% | 159 | 94 / 156 | 0.000% | 1.23 |
| | simulator | met | 100.0% | 154 | 92 / 152 | 0.000% | 1.21 |
| lossy-links | lab | met | 100.0% | 136 | 59 / 161 | 0.000% | 1.21 |
| | simulator | met | 100.0% | 168 | 57 / 157 | 0.000% | 1.20 |
| lossy-long-haul | lab | met | 100.0% | 136 | 169 / 210 | 0.014% | 1.43 |
| | simulator | met | 100.0% | 66 | 166 / 204 | 0.022% | 1.41 |
| surge | lab | met | 100.0% | 149 | 58 / 129 | 0.005% | 1.18 |
| | simulator | met | 100.0% | 139 | 57 / 126 | 0.002% | 1.16 |
| herd | lab | met | 100.0% | 157 | 65 / 109 | 0.003% | 1.21 |
| | simulator | met | 100.0% | 121 | 63 / 78 | 0.001% | 1.20 |

`control-chaos` met its expectations too, with 99.9% usable. `steady` was run twice, beside a large simulation. The first run was **invalid**: its emulated network fell 471 ms behind,
and 42% stayed usable. The second met them, with 100% usable and 287 calls for each core.

## The harder networks

These are the shares of the calls hit that stayed usable, for each scenario's worst fault, in three runs in a row on real processes at `ac59df9`.

| scenario | on 16 cores of a quiet machine | on a virtual machine of 8 cores |
|---|---|---|
| real-queues | met: 99.4, 99.8, 99.6% | not run |
| shared-cable | met: 100, 100, 100% | **97.25**, 100, 100% |
| last-mile | met: 98.2, 96.5, 99.1% | 97.3, **93.9**, 97.4%. **The third broke promise 4,** for one call of 600 |
| webrtc-failures | met: 97.3, 98.0, 99.3% | 97.1, 96.0, 98.0%. **The first broke promises 2 and 4:** 12 calls had late packets, the oldest 3.1 s old |
| narrow-uplink | not run | met three times: audio stays usable, and video does not |
| changing-rates | not run | met: 100, 100, 100% |
| mixed-sizes (one run) | met, on 32 cores: 95.3% | invalid: the machine could not carry it |

The two broken runs were valid by the lab's own rule, and their causes were not found. `last-mile` kept every promise on ten fresh seeds in the simulator.
There, `scenarios/narrow-relays.toml` misses its bound on the gap, with 204 ms against 200.

## Three runs in a row

These are three runs in a row at `7b485d5`, on 32 cores of an AMD EPYC, with round trips measured by WonderNetwork (`--world`).
The machine was not idle: a long test ran beside them, and threads were held up for as long as 115 ms.

| scenario | run | result | usable | usable, worst fault | longest gap, ms | delay p50 / p99, ms | loss | wire ratio |
|---|---|---|---|---|---|---|---|---|
| single-failures | lab 1 | **invalid** | 51.3% | 56.9% | 896 | 94 / 190 | 0.222% | 1.31 |
| | lab 2 | met | 100.0% | 100.0% | 198 | 94 / 156 | 0.000% | 1.22 |
| | lab 3 | met | 100.0% | 100.0% | 155 | 94 / 156 | 0.000% | 1.22 |
| | simulator | met | 100.0% | 100.0% | 154 | 92 / 152 | 0.000% | 1.20 |
| lossy-links | lab 1 | met | 100.0% | 100.0% | 174 | 59 / 158 | 0.001% | 1.21 |
| | lab 2 | met | 100.0% | 100.0% | 142 | 59 / 162 | 0.002% | 1.22 |
| | lab 3 | met | 100.0% | 100.0% | 182 | 59 / 160 | 0.001% | 1.21 |
| | simulator | met | 100.0% | 100.0% | 134 | 57 / 156 | 0.000% | 1.21 |
| lossy-long-haul | lab 1 | met | 100.0% | - | 114 | 169 / 211 | 0.018% | 1.47 |
| | lab 2 | met | 100.0% | - | 159 | 169 / 211 | 0.021% | 1.44 |
| | lab 3 | **missed** its bound on loss | 100.0% | - | 183 | 169 / 219 | 0.140% | 1.44 |
| | simulator | met | 100.0% | - | 81 | 166 / 203 | 0.018% | 1.41 |
| surge | lab 1 | met | 100.0% | 100.0% | 156 | 58 / 134 | 0.007% | 1.15 |
| | lab 2 | met | 100.0% | 100.0% | 141 | 58 / 133 | 0.012% | 1.14 |
| | lab 3 | met | 100.0% | 100.0% | 155 | 58 / 130 | 0.006% | 1.15 |
| | simulator | met | 100.0% | 100.0% | 140 | 57 / 125 | 0.002% | 1.13 |
| herd | lab 1 | met | 100.0% | 100.0% | 187 | 65 / 102 | 0.002% | 1.19 |
| | lab 2 | met | 100.0% | 100.0% | 176 | 66 / 116 | 0.007% | 1.20 |
| | lab 3 | met | 100.0% | 100.0% | 131 | 66 / 107 | 0.001% | 1.20 |
| | simulator | met | 100.0% | 100.0% | 124 | 63 / 72 | 0.002% | 1.18 |

**Two of the fifteen runs failed.**

- The invalid run shared the machine with a build, and its emulated network fell 472 ms behind.
- The run that missed lost 3% of its packets for one second after a stall. Parity then stopped for just that long after any sign of
  congestion. The simulator showed the same, and the pause is [now shorter](../decisions/one-hop/parity-after-a-stall.md).

With the machine to themselves, at `67c5af4`, both of those scenarios met their `[expect]` three times in a row, with every call usable.
The longest gap was 159 ms in `single-failures`, and 69 ms in `lossy-long-haul`, which lost 0.019% at most.

[Earlier runs](../experiments/earlier-runs-in-the-lab.md) has other commits, other scenarios, and machines that were far busier.

## How far the two differ

In the valid runs above, the usable shares are the same. The lab is a little worse in everything else:

| | the lab's is greater by |
|---|---|
| median delay | 1 to 3 ms |
| 99th percentile of delay | 2 to 16 ms, but 30 to 44 in `herd` |
| longest gap | 1 to 102 ms |
| wire ratio | up to 0.06 |

One reason is that the simulator's relays take no time to work, unless a scenario gives them a `core_share`:
see [a relay that falls behind](../decisions/admission/a-relay-that-falls-behind.md).

## The harder networks, at `ac59df9`

These are the usable shares of the calls hit by each scenario's worst fault, in three runs of the lab at `ac59df9`.

| scenario | 16 quiet cores | a virtual machine of 8 |
|---|---|---|
| real-queues | 99.4, 99.8, 99.6% | |
| shared-cable | 100, 100, 100% | **97.25**, 100, 100% |
| last-mile | 98.2, 96.5, 99.1% | 97.3, **93.9**, 97.4%. The third broke promise 4 |
| webrtc-failures | 97.3, 98.0, 99.3% | 97.1, 96.0, 98.0%. The first broke promises 2 and 4 |

## Five scenarios, at `d888579`

| lab; simulator | longest gap, ms | delay p50, ms | p99, ms | loss, % | wire ratio |
|---|---|---|---|---|---|
| single-failures | 159; 154 | 94; 92 | 156; 152 | 0; 0 | 1.23; 1.21 |
| lossy-links | 136; 168 | 59; 57 | 161; 157 | 0; 0 | 1.21; 1.20 |
| lossy-long-haul | 136; 66 | 169; 166 | 210; 204 | 0.014; 0.022 | 1.43; 1.41 |
| surge | 149; 139 | 58; 57 | 129; 126 | 0.005; 0.002 | 1.18; 1.16 |
| herd | 157; 121 | 65; 63 | 109; 78 | 0.003; 0.001 | 1.21; 1.20 |
