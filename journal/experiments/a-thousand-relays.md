# A thousand relays

The aim was all four promises, and 95% of the calls hit by each single failure usable, with 1,000 relays and 10,000 calls, through six faults, a new directory and an upgrade.
**It was missed.** [The documents](../history/separate-machines-until-61ee3f41.md#a-thousand-relays) have the layout and the results.

## The layout

A machine's tunnels cost too much processor time for a million packets a second to cross them. So each machine holds three whole sites and their callers, and the faults are aimed at the calls that do cross.
More sites make the upgrade shorter, since it takes one relay of each site at a time. We chose 128 for that reason, and overlooked that it gives each relay 260 trunks, against 23 in the rehearsal.

## Every run

| | relays, machines | outcome |
|---|---|---|
| 1 | 18, in namespaces on one machine | The scripts worked. Recovery was broken, by a gap of 4.5 s: the rehearsal's shaper narrowed every way into New York, to less than the audio needed. With only the one link narrowed, and the code of run 5, all held |
| 2 | 72, 4 | all held |
| 3 | 1,000, 44 | collapsed as the relays started, before any call; stopped after about 35 s of calls |
| 4 | 270, 13, with the same trunks for each relay and relays for each machine as run 3 | all held, with the probe budget |
| 5 | 1,000, 44, with the scenario and seed of run 3 | started well, and collapsed at the new directory |

## Probes that feed on themselves

In run 3 the median relay sent 4,846 probes a second, against a design of 20, and every large machine was fully busy. The design's budget covered only healthy trunks.
A new trunk probed every 50 ms, a lossy one every 125 and a silent one every 20 to 250. A start makes every trunk new, and an overloaded host makes every trunk lossy or silent.
The simulator gives each relay a core of its own, on which such a storm is affordable.

Now idle trunks between sites queue for one budget of 250 probes a second (`trunk/session/probe_budget.rs`). A trunk that carries a call never waits. Also, a relay no longer probes all its
neighbours whenever one has restarted. In run 5 the median machine's relays sent about 260 probes a second each over the same first 29 s, and by then every trunk was healthy.
The cost is that a relay with many trunks in trouble finds idle ones dead more slowly. The times for a partition in [scale](../../docs/test/scale.md) have not been measured again.

## Not mended: the collapse

Before the directory was published, the median machine was 47% busy. Within 3 s it was 99% busy, 94% of packets were lost, and so it stayed for the remaining 110 s.

- **The trigger.** Each relay announces a new directory on all its trunks at once, and spends about 100 ms of processor on it. That is nothing on a host of its own, but here 24 relays
  did so together. The change itself, a higher capacity for every link, also gave some links more gateways. Run 4 showed a sign of this, in gaps of up to 256 ms on one machine, and we went ahead.
- **What kept it going.** Between 14 and 97 s the mean relay detoured 49,000 packets, replayed 22,000, took over 216 callers, and lost 20,000 datagrams at its socket. At 97 s, 45% of trunks were down,
  458 relays took themselves for the leaders of 128 sites, and link state had risen from 90 to 1,100 datagrams a second for each relay.
  Every repair costs processor time, and nothing holds them back when many neighbours are short of it together. Which of them matters most is not known.
- **The 77 late packets** came in the collapse, and took up to 503 ms. Load generators were then 100 ms or more behind, so they may be to blame, but that has not been shown.
- **Promise 4 was judged to hold**, but only because the judge does not blame relays on real machines. 4,911 calls were refused, and admitted calls were ruined all the same.

Things to try: pace the announcements, and do that work at a low priority; let a relay that is behind neither take over as leader nor declare links down; and give the simulator hosts that several relays share,
so that such a mend can be tested. None was made, since none could be run at this size again.

## Not mended: the pause

New York's leader was paused at 28 s, and 114 of its callers had moved within 300 ms. At 30.0 s its trunks were declared down. Within 400 ms both its siblings were 140 to 200 ms behind, their machine dropped
58,000 datagrams in three seconds, and calls had gaps of up to 1.3 s. That machine's host was taking about 30% of its processor time. Killing London's leader had no such effect, nor had the same pause with 72 relays.
Nor has it in the simulator, on the same files. We have not found what sends so much at that moment.

One other machine was overloaded from the start, and refused calls. A WebRTC call on it had a gap of 1.9 s at 70 s.
