# Runs on separate machines until `61ee3f41`

*Moved here from the manual at `61ee3f41`. Each figure names the commit that it is from.*

## The rules for netem

[`tests/guest/run netem`](../../tests/guest/run) applies the rules of `lossy-long-haul.toml` under Linux 6.1, and sends 5,000 datagrams each way. The scenario asks for 145 to 147 ms and 5% loss:

| | least delay | median | p95 | lost |
|---|---|---|---|---|
| London to Sydney | 145.2 ms | 146.6 ms | 149.9 ms | 5.02% |
| Sydney to London | 145.2 ms | 146.6 ms | 149.8 ms | 5.04% |
| within Sydney | 0.1 ms | 0.2 ms | 0.4 ms | none |

The kernel was emulated, on a busy host, which is the likely cause of the upper end. The limits on rate and queue, and the rules for IPv6, were not measured.

## A thousand relays

**This run failed.** 1,000 relays carried 10,200 calls for 78 s. Then a new directory overloaded their hosts, and the fleet never recovered.
[The journal](../experiments/a-thousand-relays.md) has every run, and what is known of the causes.

```sh
scripts/thousand/rehearse OLD NEW DIR                  # all of it, small, in network namespaces on one machine
scripts/thousand/plan machines plan                    # machines lists ADDRESS ZONE
scripts/thousand/host plan 7 --start 1800000000 --program OLD --upgrade NEW --data data     # on each machine, with its own line
scripts/thousand/judge plan data/all --start 1800000000 --congested BEGAN ENDED --out out   # on the first
```

`NEW` is built with `scripts/thousand/added-field.patch`. Delay, loss and the congestion are yours to impose (`scripts/zones.py`).

There were 128 sites on 44 virtual machines of eight cores, in eight zones 16 to 330 ms apart that lost 0.2% each way, with an MTU of 1,500. Each machine ran about 24 relays
and the parties at its three sites. **Most calls never left their machine**, since its tunnels could not have carried them: 400 went between any two sites, and 370 between London and New York.
Those two had a machine and three relays each, so that a fault there hit over 100 calls. A tenth of the calls had WebRTC parties. Last miles had no delay, and messages were stored in redb.

| | 1,000 relays, at `beeb285` | the same, its first 77 s | 270 relays | 72 relays |
|---|---|---|---|---|
| machines, sites, calls at once | 44, 128, 10,217 | | 13, 68, 3,061 | 4, 8, 917 |
| valid | **no**: the load generators fell behind | | yes | yes |
| recovery | **broken**: 11 calls dropped, gaps of 110 s | **broken**: 1.3 s in the pause | held | held |
| at most once | **broken**: 77 packets late, none repeated or foreign | none was late | held | held |
| control | held, for 286,367 messages | | held | held |
| admission | held, by the judge's rule for machines | | held | held |
| calls hit, and usable: a relay is killed | 136, 1% | **87%** | | 80, 100% |
| paused | 206, 9% | **49%** | | 89, 100% |
| cut off | 156, 1% | **79%** | | 81, 100% |
| the link is congested | 284, 0% | **81%** | | 240, 100% |
| a site goes dark | 156, 5% | 90% | | 222, 91% |
| the link is cut | 272, 0% | | | 240, 100% |
| a directory reaches all relays in | 15.7 s, and half in 1.0 | | 0.7 s | 0.4 s |
| the upgrade | **not finished**: 530 relays, in a fleet that had collapsed | | all; no call dropped | all; no call dropped |

- The second column is the same records, judged as if the run had ended then. It is a diagnosis, and not a pass.
- Loss is judged over a whole call, so the pause also spoiled the calls that the other faults hit. In their own windows the longest gaps were 214 ms for the kill,
  185 for the isolation and 96 for the congestion.
- In the 72 relays' dark site, every call that became unusable had WebRTC parties.
- The smaller runs had a second build only at 72 relays. At 270 each relay was restarted with the same one, and no fault was imposed.

| for each relay, a second | probes | link state |
|---|---|---|
| 1,000 relays on machines, from 14 to 45 s | | 96 |
| the same, from 14 to 97 s, a quarter of it in collapse: mean, most | 150, 483 | 309, 1,607 |
| the same files in the simulator: probes from 0 to 45 s, link state from 14 | 56 | 19 |
| 270 relays on machines, from 14 to 27 s: mean, most | 202, 395 | 53, 200 |

Probes include their answers, and those with which a standby watches its callers' edges. A relay had about 260 trunks.
The simulator kept every call usable through the first three faults, which is as far as it was run. Its relays are never late, and have a core each.

## Five faults on fifteen machines

Five sites, 16 to 205 ms apart and losing 0.2% each way, have two relays and a load generator each, and carry 320 calls. The network's own
shaper holds London to New York at 12 Mbit/s, about half its load, for 6 s. The link is cut 30 s later. The aim is 95% usable on four cores, and 90% on one.

```sh
scripts/zoned-scenario 15 plan/world              # plan/hosts lists ADDRESS SITE relay|callers, and plan/fleet is from step 1
scripts/zoned-host plan 7 --start 1800000000 --data data --out out    # on each host, with its own line of the list
```

`zoned-host` does steps 1 and 3, and imposes every fault but the congestion. These are the shares of the calls hit that stayed usable, run by run:

| relays' cores, at `7ca91f2` | four | one |
|---|---|---|
| a relay is killed | 100, 100, 100% | **23**, 100, 99% |
| paused | 100, 100, 99% | **28**, 96, **59**% |
| cut off | 100, 100, 100% | **89**, 100, 100% |
| the link is congested | 100, 99, 98% | **88**, 97, 99% |
| and then cut | 100, 100, 99% | **no call was on it**, 98, 97% |
| usable, of all calls | 99, 100, 96% | 28, 97, 66% |
| longest gap | 263, 204, 307 ms | 837, 294, 512 ms |
| needless changes of edge | 90, 0, 103 | 673, 619, 692 |
| promises | held | held |

- **On one core the aim was missed in two runs of three.** The pause was the hardest fault, and it also harmed calls that it did not hit: only 41% and 74% of those stayed usable.
- **The relay had little of that core.** It used 8 to 15%, the tunnel that carried its traffic 23 to 35%, and the hypervisor withheld up to 26%. The busiest machine was idle for 4, 10 and 10% of each run.
  Lanes were held up about 2,000 times a run, over the ten relays. So this tests a relay on an overloaded host, and says little of one with a core to itself.
- The machines were virtual, with an MTU of 1,500 bytes, and the load generators had four cores. The two fleets ran at the same time, each with a shaper of its own.
- [Earlier runs](../experiments/runs-on-separate-machines.md#fifteen-machines) had an MTU of 60,000 bytes and other hosts, so they show neither a gain nor a loss. This congestion does not tell old from new, since `7a31842` passes it too.

## More machines

These runs are older than the scheduler and the estimator. The machines were virtual, in zones 16 to 330 ms apart, and the network between zones lost 0.2% each way. Each size was run once.
[The journal](../experiments/runs-on-separate-machines.md) has every run in full.

```sh
scripts/zoned-scenario 45 world      # or 200; then the four steps above, with world/failures.toml --world world
```

| | 4 machines | 45 machines | 200 machines |
|---|---|---|---|
| commit | `8ce817c` | `c6b3564`, before a rebase | `73db48a` |
| relays | 18, on machines of eight cores | 34, on one core each | 181, on one core each |
| **all four promises** | **held** | **held** | **held** |
| calls admitted | 704 | 708 | 1,321 |
| usable, of all calls | 100% | 96.3% | 82.5% |
| longest gap | 165 ms | 274 ms | 406 ms |
| usable, of those hit when a relay is killed | 100% | 100% | **44%** |
| when a relay is paused | 100% | 95% | **69%** |
| when a relay is cut off | 100% | 88% | 82% |
| when London to New York is cut | 100% | 85% | **14%** |
| when that link is congested | no call was hit | 100% | 97% |

- **On one-core machines far fewer calls stay usable than in the simulator**, which keeps 100% on the same files. The likely cause is
  that the busiest machines had no processor time left, mostly because of the tunnels that carried their traffic. Neighbours wait longer for a relay
  that is often late, and so notice a real failure later. The run on four machines fits this, but it has not been tested at 200.
- **Two things in the run on four machines are not explained.** Calls took 20 s to start returning to a healed link, against 11 s for all of
  them in the simulator, so the congestion that followed hit none. And all 30 calls of a late surge were refused, though 3 or 4 would have fitted.
- **500 and 1,000 machines have not been run**, since their provider would not start so many.
- **Power cuts lost no message.** On the 45 machines the mailbox's leader lost power, and later all three of its nodes did. Of 86,957
  acknowledged messages, none was lost, repeated or reordered.
