# Benchmarks until `61ee3f41`

*Moved here from the manual at `61ee3f41`. Each figure names the commit that it is from.*

All figures are from virtual machines of 32 AMD EPYC cores that ran nothing else, over loopback. No real network card was used.
Their hosts had other tenants, and at times took several cores away: coturn's cost varied by a third from run to run.
[The journal](../decisions/speed/looking-for-work-that-need-not-be-done.md) says where the time goes, and why some aims are missed.

## Whole calls, beside coturn

```sh
scripts/install-test-tools            # for coturn
meshline bench relay                  # about a quarter of an hour; or name some of: library webrtc turn lanes transit burst crowd idle
meshline bench relay --quick library  # one moderate load instead of each limit
```

What is measured is the shipped `meshline relay` process, with encryption and repair on. Its settings are the defaults,
except that it does not refuse calls for want of processor time. coturn 4.6.1 is Debian's, at its cheapest: channels, one relay
thread, nothing encrypted. Each call crosses two servers, and both are counted. Two relays are also each other's standby.

Every party has a socket, a phase and a rate of its own: audio packets of 40 to 160 bytes, or video of 0.5 to 1.5 Mbit/s with key frames.
It sends single packets, paced as libwebrtc paces them, and every byte of every packet is checked. Calls are added until 0.1% of packets are
lost or 1% take over 50 ms, twice running. The last step before that is the limit. The exit status is 1 if an aim is missed, **as some are.**

| one lane, at its limit | calls for each core | coturn, same run | times coturn | aim |
|---|---|---|---|---|
| library, audio | 682, 823, 800 | 319, 434, 341 | **2.13** (1.90 to 2.35) | **missed:** 2.5 |
| the same with a transit relay | 772 | 341 | 2.26 | **missed:** 2.5 |
| library, video | 241, 278, 252 | 150, 175, 168 | **1.59** (1.50 to 1.61) | **missed:** 1.7 |
| the same with a transit relay | 206 | 168 | 1.23 | 1 |
| WebRTC by ICE, audio | 950 | 354 | 2.68 | 1.5 |
| WebRTC by ICE, video | 318 | 142 | 2.23 | 1.3 |
| Meshline's TURN, audio | 740 | 354 | 2.09 | 1 |
| Meshline's TURN, video | 246 | 142 | 1.73 | 1 |

The library's rows are three runs at `c057ff0`, of which only the last had a transit relay. The others are one run at `c0d29e7`, in which coturn was
near its slowest. Against the best that it has done in this benchmark (476 and 175), they would be 2.0, 1.8, 1.6 and 1.4.

**A packet costs no less than it did at `7a31842`.** These runs took turns, with the same paced load:

| thousand packets for each CPU-second, at an edge | `7a31842` | `c057ff0` |
|---|---|---|
| audio | 150, 155, 176 | 136, 165, 160 |
| video | 124, 111, 133 | 115, 133, 119 |

A transit relay forwards 2,135,000 packets of audio, or 270,000 of video, for each CPU-second.

| p99 delay at half the limit, one run | aim | audio | video |
|---|---|---|---|
| through a transit relay | under 2 ms | 1.35 | 1.47 |
| through two edges | under 4 ms | **missed:** 4.16 | **missed:** 5.57 |

Delays are from sender to receiver, so they include the generator's own: it looks at its sockets every 0.2 ms. In that run the transit relay
also lost 0.13% of its audio and 0.09% of its video at half the limit, though none at the limit.

## Many cores, and many calls

| | aim | at `c0d29e7` | at `d47c140` |
|---|---|---|---|
| what eight [lanes](../../docs/design/lanes.md) carry in transit, over what one does | 6 times | 6.99 (10.8 million packets a second) | **missed:** 4.83 (8.6 million) |
| the same as the edge of both parties | 6 times | 6.82 (5,408 calls) | **missed:** 5.80 (5,379 calls) |
| TURN with four lanes, over one | 3 times | 3.97 | |
| idle, with one lane; with eight | under 1% of a core | 0.45%; 0.56% | |
| a transit relay of four lanes with the traffic of 40,000 calls | under 0.1% lost | none, on 2.9 cores and in 42 MB | |
| an edge with 40,000 callers | under 400 MB, and 0.1% lost | 261 MB, and none | |
| 40,000 callers take one relay of four lanes as standby at once | media undisturbed | all in after 3.9 s. Its 1,000 calls lost nothing, and their p99 went from 2.0 to 3.4 ms | |

Each column is one run. Lanes share no lock, but a packet costs more when many cores are busy, and the generator is on the same machine. That is also why
the edge is one relay here: two of eight lanes would leave too few cores for their callers. One machine can't make 40,000 callers talk. Those
of the memory trial send one packet a second and share sockets in eights, and their edge used 3.7 cores.

## Running short of processor time

A lane keeps enough time free to take its share of a dead sibling's calls. It refuses new calls once that share would, for a whole
second, have made it over 90% busy. With one sibling that is at 53% busy, and with three at 71%. Time spent on handshakes does not count.
As a gateway it has new calls sent another way. It stays full for up to 7 s more if its callers have only slowed down.
A relay that is losing packets is full at half of its bandwidth, and keeps the rest for repair.
That comes a second late for a sudden surge, so set `packets_per_s` in the [directory](../../docs/operate/configuration.md) as well, to about half of
what the benchmark gives on your hardware. [The journal](../decisions/admission/refusing-for-want-of-processor-time.md) has the reasons and the limits.

A lane whose input has waited 130 ms, and is falling further behind, drops the video of some calls until it [keeps up again](../decisions/admission/a-relay-that-falls-behind.md).

## A mixed load on a small fleet

```sh
meshline lab run scenarios/steady.toml --out out      # cpu.calls_per_core in out/report.json
```

This counts 18 relays and three etcd nodes, for 1,000 calls of which a quarter have video. **The aim of 500 calls for each core is missed.**
Three versions took turns, three times:

| | calls for each core | median stretch, ms | longest gap, ms | wire ratio |
|---|---|---|---|---|
| `e03f685`, [the baseline](../experiments/the-baseline.md) | 195, 208, 192 | 2.8, 2.3, 2.9 | 46, 45, 60 | 1.16 |
| `7a31842` | 279, 256, 236 | 3.0, 3.1, 3.4 | 61, 62, 69 | 1.19 |
| `d47c140` | **286, 227, 239** | 3.4, 4.0, 3.7 | 103, 117, 102 | 1.33 |

By the medians that is 1.23 times the baseline, and 0.93 times `7a31842`, which is inside the noise. It adds 0.7 ms to the latter's median delay.
An earlier set, with `c057ff0`, gave 252, 219 and 248 against 260, 241 and 237. In its second run the host was busy, and the median stretch
was 5.35 ms, over the scenario's bound of 5.

Each of these relays has only about 110 callers, so its bundles are nearly empty and its caches cold. Size a busy relay by the benchmark instead.

## Killing a big relay

**`big-relay.toml` does not meet its `[expect]` with its 40,000 calls, nor with 20,000. With 10,000 it did in two runs of three.** Only `count` and
the bound on `calls_hit` were lowered. These are all the runs at `d47c140`:

| calls | valid | refused | usable, of those hit | gap p50 / p99 / longest, ms |
|---|---|---|---|---|
| 10,000 | no: the generator was 167 ms late | 60 | 91.5% | 130 / 166 / 192 |
| 10,000 | yes | 0 | 100% | 129 / 158 / 171 |
| 10,000 | yes | 0 | 100% | 129 / 181 / 200 |
| 8,000 | no: 151 ms late | 20 | 72.3% | 148 / 367 / 380 |
| 8,000 | yes | 0 | 100% | 134 / 160 / 170 |
| 8,000 | no: 648 ms late | 2,818 | 0% | 3,919 / 7,492 / 9,739 |

During the runs of 8,000 the machine's cores waited 250 s in all for their host, and during those of 10,000, 50 s. At `a5033db`, on a quieter host,
10,000 passed three times in a row. No run of 11,000 to 20,000 on nearby commits was valid.

**What limits it is the machine.** At 10,000 calls, a million packets a second, the callers take 13 cores, the ten relays 11.4 and the emulated
network 1.1. That is 26 of 32, and a failure needs the rest for its replay. At that price 20,000 calls need 51 cores. The transit relay is the least of it:
alone, it carries 40,000 calls on 2.9 cores. **Once the machine is overloaded it stays so,** since callers change edge and relays replay, which adds to the load.
[The journal](../experiments/why-the-big-relay-was-not-survived.md) has the causes that were fixed.

`scenarios/big-edge.toml` with its `count` raised to 10,000 kills an edge with 10,160 talking callers, and its sibling takes them all. It was last run at `b6992cc`. In three
runs in a row every call stayed usable and lost nothing, and the longest gaps were 163, 158 and 138 ms. With 13,000 calls the
two edges began to refuse; that run was invalid, and kept 57%.
