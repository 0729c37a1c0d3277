# Two runs of the benchmark

[The documents](../../docs/test/performance.md) say what `meshline bench relay` measures, and give the later run. Side by side, the two show how
much its figures depend on the host.

The whole of it was run twice, at `232876d` and at `b6992cc`, and figures are in that order. The machine's cores waited 134
and 362 s in all for their host.

| one lane, at its limit | thousand packets for each CPU-second | times coturn | aim | calls for each core, all servers counted |
|---|---|---|---|---|
| audio, coturn | 99, 98 | | | 497, 492 |
| audio, transit | 2,828, 2,773 | **28.5, 28.2** | 12 | |
| audio, edge | 166, 172 | **1.67, 1.74** | 1.5 | 828, 858; with a transit relay, 804, 832 |
| video, coturn | 100, 103 | | | 210, 216 |
| video, transit | 259, 269 | **2.59, 2.61** | 2.5 | |
| video, edge | 139, 137 | 1.39, 1.33 | | 293, 288; with a transit relay, 231, 230 |

| | aim | measured |
|---|---|---|
| four lanes over one, as transit, all on the same two links | 3 times | **missed:** 2.61, 2.59. Four carry 6.4 and 6.5 million packets a second |
| the same as edge | 3 times | **missed:** 1.33, with steps that were too long to find the limit; 2.46 |
| p99 delay at half the limit, transit | under 2 ms | audio 1.46, 1.46; video 1.89, and **missed** with 3.73 |
| the same through two edges | under 4 ms | audio 3.23, 3.21; video 2.78, and **missed** with 7.26 |

Delays are from sender to receiver, so they include the generator's own: it looks at its sockets every 0.2 ms.
Lanes share no lock, but a packet costs more when many cores are busy, and the generator is on the same machine.
On a host so crowded that one lane carried only half as much, four carried 3.98 and 4.36 times that.

## Crowds

| | aim | measured |
|---|---|---|
| a transit relay of four lanes with the traffic of 40,000 calls, 4 million packets a second | under 0.1% lost | 0.04% twice, on 2.7 and 2.6 cores |
| its memory | not by the call | 66, 49 MB. It keeps frames until they are acknowledged, and nothing for a call |
| an edge with 40,000 callers | under 400 MB | 217, 220 MB |
| what those callers lose | under 0.1% | **missed:** 0.14%, 1.15% |
| 40,000 callers take one relay of four lanes as standby at once | media undisturbed | all in after 3.2, 3.8 s; its 1,000 calls lost nothing, and their p99 went from 1.7 to 3.3, and from 2.4 to 5.7 ms |
| idle, one lane | under 1% of a core | 0.49%, 0.67% |
| idle, four lanes | under 1% of a core | **missed:** 1.69%, 2.18%. Each lane probes for itself, and wakes about 67 times a second |

The 40,000 callers of the memory trial send one packet a second, probe twenty times a second, and share sockets in
eights; the edge had twelve lanes, and used nine cores. One machine can't make that many talk.

## Calls for each core

`steady.toml` in the lab, three runs of each commit in turn:

| commit | calls for each core | stretch p50, ms | longest gap, ms |
|---|---|---|---|
| `e03f685`, the baseline | 221, 212, 201 | 2.5, 2.5, 2.5 | 61, 43, 62 |
| `a5033db` | 270, 277, 276 | 3.1, 3.1, 3.1 | 45, 60, 61 |
