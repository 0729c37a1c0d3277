# A thousand relays on one machine

The aim was 1,000 relay processes in 140 sites on 32 cores, ready in 30 s, that then carry 1,000 calls through nine kinds of fault.

    meshline lab run scenarios/fleet-thousand.toml --out out

**It was missed: the fleet never became ready, and no call was placed.**

| run | what had been added | outcome |
|---|---|---|
| 1 | [about 80 trunks for each relay](../decisions/operations/bounded-work-for-each-relay.md), paced dials, cheaper ticks | Not ready in 90 s, with all cores full |
| 2 | a few voters in place of all; slower dials on a late host; relays at a low priority; news of unused links waits | The same. Lanes took about 70% of the time. Trunks went down 248,000 times, and 140 sites had 4,655 new leaders |
| 3 | a probe budget that shrinks on a late host | Not ready in 55 s. Nor were 524 relays in 72 sites in 90 s, though each had 6% of a core |

With the code of run 3, on eight shared cores, 128 sites of 2 were ready in 24 s, and a site of 60 beside 139 lone relays in 10.5 s with no emulated network.
**50 sites of 7 were not ready in 26 s, and were getting worse.** That is the cheap way to reproduce this.

## What is known

- A calm start is affordable. The simulator starts 140 sites of 7, and runs them for 10 s, in 80 core-seconds.
- We blamed new trunks' probes, and run 3 shows that they were not the main cause. That limit stays, but its gain by itself is not known.
- In 6 s of the 50 x 7, one leader sent 2,320 datagrams and received 1,240. Only 280 were probes. It forwarded 3,240 signals, detoured 800 and replayed 380. Its good trunks fell from 54 to 4.
- In run 3 the 524 relays' trunks went down 180,000 times, which takes 2 s of silence each. Their lanes logged only two or three stalls a second each.

Two guesses fit that, and neither has been tested:

1. **The emulated network falls behind.** It has two to four threads, and a socket of 64 MB, so its queue can be seconds long. Nothing reports its lateness before time 0.
   `scripts/rehearse-hosts` runs the same fleet without it.
2. **Signals multiply.** On a suspect link a signal goes both across and round, and is replayed at a silence. That can repeat at each hop, and unlike media it never grows too old. Each new leader adds an LSA for every site.
   LSAs are repeated anyway, so they could do without copies and replays.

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

The smallest run that can show it is `fleet-quarter.toml`, on 35 hosts. The two guesses above need no more machines, and should be settled first.
