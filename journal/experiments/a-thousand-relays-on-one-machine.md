# A thousand relays on one machine

The aim was 1,000 relay processes in 140 sites on 32 cores, ready in 30 s, that then carry 1,000 calls through nine kinds of fault.

    meshline lab run scenarios/fleet-thousand.toml --out out

**They are now ready in 14 to 18 s. The calls are missed:** they fill the machine, and the rolling restart then overloads it.
[The cause of the failed starts](#the-cause) and [the runs with calls](#with-calls) are below.

## The first runs

The fleet never became ready, and no call was placed.

| run | what had been added | outcome |
|---|---|---|
| 1 | [about 80 trunks for each relay](../decisions/operations/bounded-work-for-each-relay.md), paced dials, cheaper ticks | Not ready in 90 s, with all cores full |
| 2 | a few voters in place of all; slower dials on a late host; relays at a low priority; news of unused links waits | The same. Lanes took about 70% of the time. Trunks went down 248,000 times, and 140 sites had 4,655 new leaders |
| 3 | a probe budget that shrinks on a late host | Not ready in 55 s. Nor were 524 relays in 72 sites in 90 s, though each had 6% of a core |

With the code of run 3, on eight shared cores, 128 sites of 2 were ready in 24 s, and a site of 60 beside 139 lone relays in 10.5 s with no emulated network.
**50 sites of 7 were not ready in 26 s, and were getting worse.** That is the cheap way to reproduce this.

## What was known then

- A calm start is affordable. The simulator starts 140 sites of 7, and runs them for 10 s, in 80 core-seconds.
- We blamed new trunks' probes, and run 3 shows that they were not the main cause. That limit stays, but its gain by itself is not known.
- In 6 s of the 50 x 7, one leader sent 2,320 datagrams and received 1,240. Only 280 were probes. It forwarded 3,240 signals, detoured 800 and replayed 380. Its good trunks fell from 54 to 4.
- In run 3 the 524 relays' trunks went down 180,000 times, which takes 2 s of silence each. Their lanes logged only two or three stalls a second each.

Two guesses fitted that:

1. **The emulated network falls behind.** It has two to four threads, and a socket of 64 MB, so its queue can be seconds long. Nothing reports its lateness before time 0.
   `scripts/rehearse-hosts` runs the same fleet without it.
2. **Signals multiply.** On a suspect link a signal goes both across and round, and is replayed at a silence. That can repeat at each hop, and unlike media it never grows too old. Each new leader adds an LSA for every site.
   LSAs are repeated anyway, so they could do without copies and replays.

## The cause

It was the first guess. Two readings showed it at once: the queue at the emulator's socket in `/proc/net/udp`, and each thread's wait in `schedstat`.
With 50 sites of 7 that queue reached 115 MB in 19 s. The emulator's two threads ran for a quarter of the time, and waited for a core for the rest, behind some 700 threads of relays at nice 10.

| change, in order | relays, cores | ready after |
|---|---|---|
| none | 370, 8 | never |
| relays at nice 19 | 370, about 5 of 8 | 18 to 23 s |
| the same | 1,000, 32 | never: four threads were too few for 450,000 datagrams a second |
| a thread for each 100 relays, and the changes below | 1,000, 32 | **14.3 and 17.6 s** |

The second guess is why it did not end. **That is not mended.** With seconds of queue, trunks go down, nearly every relay takes the lead, and substitutes raise its trunks from 80 to 200.
Each then sends 250 to 600 datagrams a second, against 60 when it is healthy: 5 to 13 handshakes, up to 110 detoured signals, and up to 350 probes.
Every limit on that work follows the *host's* lateness, and none the network's. To see it, run 35 sites of 7 on eight cores with the relays at nice 5.

## With calls

An idle relay costs 1.4% of a core here, with its part of the emulator, so the idle fleet takes nearly half of the machine. That is mostly [wake-ups](../decisions/speed/a-slower-beat-on-a-crowded-host.md).
With calls the lanes took 61%, the emulator 11%, etcd 8% and the callers 7%. Searches for paths were an eighth of the lanes' part, since any change of any link's delay empties their caches.

| `fleet-thousand.toml`, with a beat of up to 10 ms | |
|---|---|
| valid | no: calls were placed late |
| calls at once; offered, refused | 981; 4,631, 2,168 |
| usable | 12% of all, and 0 to 7% of those that a fault hit |
| promises | only "at most once" held |
| probes and link state | 137 datagrams a second for the mean relay |

The rolling restart starts 16 relays a second, at about 150 ms each. On the full machine it left calls with gaps of a minute.
A census of all relays took 1 to 2 s, and one was taken for each of the ten crashes, which spread them over 16 s. They now share one.

**A low priority starves relays.** It lets the fleet start, but a relay at nice 19 was often preempted for 30 to 60 ms in a turn that needed 2. With no emulator, 120 relays kept 25% of calls usable at nice 19, and 100% at nice 0.
These are 265 relays and about 180 calls on eight cores, one run each:

| relays run | usable |
|---|---|
| at nice 19 | 35% |
| **at nice 19, as batch jobs** | 60% |
| the same, with a beat of up to 10 ms and a longer liveness margin | 99%, which did not carry over to 1,000 relays |
| in the idle class | 15% |
| at nice 5, as batch jobs | never ready |
| at nice 0, as batch jobs, beside an emulator and callers in a real-time class | 25 and 51% |

## The same faults in the simulator

It gives each relay its own core. This was one seed, with no `deny` or `publish`, before the news of unused links was made to wait.
All four promises held, and 2,708 of 2,709 calls were admitted. Probes and link state were 105 datagrams a second for the mean relay.

| fault | calls hit | usable |
|---|---|---|
| a crash; a pause; a cut | 17; 17; 60 | 100% |
| congestion | 62 | **98.4%** |
| ten of London's 27 relays | | gaps of up to 770 ms |
| Paris goes dark | 19 | 84% |
| a rolling restart of all | 990 | 100% |

## Five namespaces as hosts

`meshline lab host` imposed every fault of `fleet-rehearsal.toml`, collected the records, and judged them. All four promises held, and a denial was in force at all 36 relays in 1.4 s.
**That run was invalid,** since it had two busy cores and its callers were late, and 46% of its calls stayed usable. It shows only that the command works.
One call had a gap of 2.2 s when ten relays died at once, which was not traced.

## The question for more machines

One machine can't give 8,400 relays the time that they have in a real fleet, and the simulator charges nothing for sockets, signatures of link state, or the directory's parsing.
**When every site has a host of its own, do a dark site, a new directory and a rolling restart pass, or does their work make hosts late enough to start the loop above?**

The smallest run that can show it is `fleet-quarter.toml`, on 35 hosts. [It has been made](the-whole-fleet-on-separate-machines.md).
