# The lab beside the simulator, before `61ee3f41`

[The lab](../../docs/test/lab.md) and [the simulator](../../docs/test/simulator.md) run the same scenarios. These have processor time to spare: for full relays, see [failures at peak load](../../docs/test/performance.md#failures-at-peak-load).

```sh
scripts/lab-results scenarios/{single-failures,lossy-links,lossy-long-haul,surge,herd}.toml
```

Each ran once at `d888579`, on 32 AMD EPYC cores, with round trips measured by WonderNetwork. All met their `[expect]`, with every call usable.
The longest gap was 159 ms in the lab, and 168 simulated. Median delays agreed within 3 ms.

## The harder networks

With real queues, shared cables, last miles or WebRTC, the worst fault left 94 to 100% usable at `ac59df9`. Two runs of 21 broke promises.
They were valid, and their causes were not found. [The journal](lab-results-until-61ee3f41.md) has each run.
