# The simulator and the lab, with their finer rules

These rules held when 0.3.0 was written. They were moved here to keep [the manual](../../docs/test/simulator.md) short, and the manual decides where the two differ.

## The simulator

### Comparing two builds

Any change shifts the timing of every world, so some seeds get better and some worse by chance. `meshline sim compare` runs two sides on the same seeds,
and says which differences are beyond that noise. It exits with 1 if one is for the worse.

```sh
cp target/release/meshline /tmp/meshline-before     # then make your change, and build again
meshline sim compare --base /tmp/meshline-before    # the first, second and WebRTC sweeps, 200 seeds each
meshline sim compare --policy detours=false --sweeps second --seeds 120 --rows cut --columns webrtc-audio-radio
meshline sim compare --base /tmp/meshline-before --scenarios scenarios/herd.toml --runs 12
```

| | measure | seeds | base | new | difference, ± 2 standard errors | p | |
|---|---|---|---|---|---|---|---|
| second sweep | usable of the calls hit, % | 120 | 81.65 | 63.60 | -18.05 ± 8.96 | 0.000 | **worse** |
| second sweep | calls admitted | 120 | 32.28 | 32.35 | +0.07 ± 0.33 | 0.917 | |

- **`p` allows for the number of lines.** Of twenty comparisons between equal sides, at most one marks any line. The test is a [paired permutation test](../decisions/testing/judging-a-change-by-rates.md), and needs eight seeds.
- **An unmarked line is not proof of no change.** The `±` shows what could hide in it. Four times the seeds halve that.
- **Each run is kept** under `--out` (`target/compare`), so a base is run only once. A seed of a sweep takes about 2 core-seconds on each side, and one of a whole row about 130. `--rows` with no names runs all of them.
- **The base may be any program from `6a4c57e6` on.** Each side's own judge gives its figures, so a stricter judge shows as more failed seeds.

### What is modelled

The network, the calls and the faults are the lab's own (`emulation`). Where [the two disagree](the-lab-beside-the-simulator.md), the cause is the machine. `scripts/lab-results` compares them.

| | model |
|---|---|
| time | ticks of 0.1 ms. Each process has its own monotonic clock, which drifts by up to 50 ppm. A relay reads the wall clock only when it starts |
| relays | one [lane](../../docs/design/lanes.md), unless the scenario gives more. A killed one restarts with only its keys. A paused one's datagrams wait in its socket |
| TURN | in a world with [such calls](../../docs/test/scenarios.md#a-party-by-turn), the shipped server, with a worker for each lane. Each of its clients' datagrams costs that lane's core as much as a caller's |
| callers | both join at once, and talk once admitted. They hang up 400 to 600 ms after their media stops, so that packets in flight are not taken for loss |
| stores | the mailbox's own rules, around a model of etcd. A request takes 5 ms and the round trips to the leader and a majority. An election takes 1.1 s. Each node's disk and [start-up gate](../../docs/operate/mailbox.md#the-gate) are tracked |
| loss and jitter | follow from the link and the time, so one more datagram changes the draws of at most 20 ms |
| faults | aimed by a census: for 150 ms beforehand, each relay notes which calls' media passes |

### Processor time

Computing takes no time, unless the scenario asks for it. While a lane works, its timers wait, and so do the datagrams in its socket.

| µs for each | with `host_scale`, or a `starve` fault | with `core_share`, or a sample |
|---|---|---|
| datagram to or from a caller | 4 | 3 |
| datagram to or from a relay | 1 | 3 |
| packet passed on | 1 | |
| signal | 6 | 6 |
| caller taken over from another edge | 30 | |
| handshake | 370 | 370 |
| the socket holds | 8 MiB, counted as Linux does: 10,000 packets of audio | 8 MiB of payload |

The first column is [fitted to real lanes](../decisions/testing/measuring-at-peak-load.md#the-simulator). The second [leaves out the kernel](../../docs/test/scale.md#what-things-cost).
`host_scale = 0.1` makes each lane ten times slower and its socket ten times smaller, so that a tenth of the calls fill it. It makes a relay's fixed work, and chance, count for more. A modelled core never changes its speed, and a real one does.
A modelled lane also wakes for each datagram, where a real one lets input gather for up to 1.4 ms. So its failovers are [a little quicker](../decisions/speed/a-longer-beat-under-load.md#the-choice).
`meshline bench peak --sim 0.25` runs [the benchmark's rows](../../docs/test/performance.md#failures-at-peak-load) so.

### Millions of calls

With over 50,000 calls at once, about 10,200 (or `--sample N`) are real callers that send every packet. The rest are the *fluid model*. [Scale](../../docs/test/scale.md) has the results.

- **Control is real.** Every leg is attached to a real edge, so the shipped code admits, routes and moves every call.
- **The other callers are modelled.** They have no token, standby session, last mile or control messages. When their edge fails they attach to the standby after three access legs and 45 to 70 ms.
- **Their media is a rate.** It follows the edges' routes and the gateways' detours, and fills the same queues as packets. It is smooth and is not repaired, which errs in favour. It is not bundled and keeps no trunk busy, which errs against.
- **They take processor time,** for media, handshakes and replays. A relay has a core for each Gbit/s of its rate, or its `lanes`, in one pool. Control runs in what they leave of one core for each 25 Gbit/s.
- **Faults are aimed 2.5 s ahead.** If the target has fewer than 600 of the sample, some of its calls are placed again as real callers.

[The journal](large-simulations-until-61ee3f41.md#how-calls-outside-the-sample-are-modelled) has the details.

### The fault table

`meshline sim faults` strikes 252 calls among ten cities with [each kind of fault in turn](../decisions/testing/the-fault-table.md), for 2 s. It takes five minutes on 32 cores.
This is the percent usable of the calls hit, on clean last miles and then on radios, with `--first 97100000` and WonderNetwork's round trips. A cell has 84 to 222 calls.

| fault | library audio | video | WebRTC audio | video |
|---|---|---|---|---|
| none | 100, 100 | 100, 100 | 100, 99 | 100, 97 |
| edge-crash | 99, 100 | 100, 100 | 100, 95 | 100, 91 |
| gateway-crash | 100, 100 | 100, 100 | 100, 100 | 99, 100 |
| pause | 99, 99 | 100, 100 | 100, 97 | 100, 91 |
| drain | 100, 100 | 100, 100 | 100, 100 | 100, 99 |
| relay-loses-10 | 100, 100 | 100, 99 | 100, 100 | 97, 97 |
| relay-loses-30 | 100, 100 | 95, 89 | 100, 99 | 97, 87 |
| cut | 100, 100 | 95, 91 | 100, 100 | 97, 90 |
| one-way-cut | 100, 100 | 60, 52 | 100, 99 | 50, 49 |
| link-loses-10 | 100, 100 | 99, 100 | 100, 99 | 100, 97 |
| delay-plus-100 | 100, 100 | 100, 99 | 100, 100 | 100, 99 |
| half-tail-drop | 100, 100 | 97, 96 | 100, 98 | 95, 96 |
| half-deep-queue | 98, 98 | 100, 100 | 98, 100 | 100, 98 |
| half-codel | 100, 100 | 100, 100 | 100, 99 | 100, 98 |
| half-policer | 100, 100 | 90, 92 | 100, 100 | 92, 89 |
| site-outage | 94, 80 | 25, 4 | 12, 11 | 0, 0 |
| new-address | 100, 100 | 100, 100 | 100, 100 | 100, 98 |
| stall-120 | 100, 100 | 100, 100 | 100, 100 | 100, 98 |

The mean is **93.1%** (aim: 94), or 97.2% without site outages. `half-` leaves a link half of its load, behind that queue.

`--sets` runs other sets of eight columns. Each has worlds of its own.

| set | calls |
|---|---|
| `usual` | those above |
| `turn` | the same corridors [by TURN](../../docs/test/scenarios.md#a-party-by-turn), over UDP and over TCP |
| `local` | within one site. The rows for links and gateways are left out |
| `misplaced` | the backend has placed one party at the other's site, so its last mile crosses the link that fails |

### The sweep

`meshline sim sweep --seeds N [--first S]` makes a scenario from each seed: two to six sites of one to three relays, a few dozen calls, and up to four faults.
Three worlds of ten have capacity for only some of the calls. The worlds never change, so that versions can be compared. A seed fails if:

- a promise is broken, the relays never become ready, or anything panics;
- a site leader's ledger is over its capacity before the first fault, or for 5 s in which no fault is in force;
- a ledger still holds a reservation 90 s after the last call ended.

| option | draws also |
|---|---|
| `--realistic` (**the second sweep**) | queues of each kind, stalling hosts, risks, prices, dead flows, small MTUs, six shapes of world, and last miles in one world of four |
| with `--last-miles` | last miles in every world |
| with `--webrtc` | [stock WebRTC clients](../../docs/use/webrtc.md), with last miles for odd seeds |
| with `--turn` | the same [by TURN](../../docs/test/scenarios.md#a-party-by-turn), over TCP for one seed in three |
| `--local` | more calls, within one site |
| `--misplaced` | more calls, of which the backend has placed one party at the wrong site |
| `--lanes` | one to eight lanes for each relay |
| `--severed` | only faults in which relays [lose other relays](../../docs/test/scenarios.md#fault), but not their callers |

Each failed scenario is written to `--out` (`target/sweep`), with the command that replays it. `seeds.tsv` has a line for each seed.

| 2,000 seeds from 97,000,000 | first sweep | second | second, with WebRTC |
|---|---|---|---|
| seeds that failed | 14 | 45 | 190 |
| that broke promise 1; promise 4 | 4; 10 | 15; 29 | 114; 106 |
| usable, of the calls hit | 85.1% | 81.4% | 54.9% |

None broke promise 3. One WebRTC world had late packets. [The journal](sweeps-until-61ee3f41.md) sorts the failures by cause.

## Scenarios

#### A party by TURN

It is a [model of Chromium](../decisions/testing/a-turn-caller-for-the-rigs.md) that has the minting service's two servers, and no direct path. Every relay then serves TURN, by the rules of `meshline fleet --turn`.

| when | it does |
|---|---|
| it joins | allocates at each server over UDP and over TCP, trickles its candidates, checks the pairs, and does a handshake of DTLS 1.2 or 1.3 |
| it is `connected` | counts as **admitted**, and sends as a `"webrtc"` party does |
| it is not `connected` after 8 s, or every pair has failed | counts as **refused**, whatever the cause |
| `caller-roam` | loses its sockets, and restarts ICE at once. Its peer allocates anew too |
| its pair falls silent | moves to another after 3.5 s, if the call is so young that it still has one. Otherwise it restarts ICE after 5 to 8 s, and every 5 s from then |
| that has lasted 30 s | counts as **dropped** |

So the death of a party's own server breaks promise 1, and the report says so. A relay that is drained stays until its allocations have ended.

Candidates take as long as the direct way between the parties, and no fault touches them. TCP has retransmission and delivery in order, but a fixed window.
The simulator sends every packet of such a scenario, whatever its size. [Separate machines](../../docs/test/machines.md) can't play one.

## The lab

The lab runs a [scenario](../../docs/test/scenarios.md) on one Linux machine with real relay processes, sockets and time. The wide-area network is emulated in user space, so it needs neither root nor netem.

```sh
meshline lab run scenarios/steady.toml --out out        # writes out/report.json and out/report.html
```

| option | does |
|---|---|
| `--pin london,paris/0` | gives each lane of those sites or relays a core of its own. TURN's thread for TCP runs on the first, if the scenario has calls by TURN. Everything else shares the other cores. `lanes.tsv` then has each lane's busy share, and its wait for the core, four times a second |
| `--relays PROGRAM` | runs another version of `meshline` as the relays |
| `--redb` | keeps each cell in [one file](../../docs/operate/mailbox.md#one-file), in a process of its own that proxies reach without delay. This is the default if `etcd` is not on the path |
| `--shared-addresses BOOL` | whether callers share addresses, which is cheaper, for edges too. Each load generator then keeps to one core. By default they do above 600,000 packets a second, unless relays are pinned |

The folder also gets `logs/` and the fleet's files and keys. Labs can run side by side. Even `kill -9` ends all that a lab started.

### How it works

A relay advertises a port of the emulator's. Each lab takes 64 ports above 61,000. *Switches* carry datagrams between relays,
to the nearest 250 µs, by the network model that the simulator uses too. *Load generators* run the real caller library and the callers' access legs, to the nearest 500 µs. With shared addresses both are 1 ms.

| fault | what the lab does |
|---|---|
| `crash`, `outage`, `drain`, `pause` | SIGKILL, SIGTERM or SIGSTOP. Nothing answers for a dead host, not even ICMP |
| `starve` | runs threads that spin on each lane's core. Use `--pin`, or the lane has other rivals too |
| `disk = "empty"`, `"old"` | empties the working folder, or puts back a copy. `lab up` copies at 2, 4, 8... seconds, and takes the nearest |
| `clock` | moves the process's wall clock, through a preloaded library |

It does not emulate IPv6, path MTU discovery or NAT timeouts. Store traffic is delayed and cut, but not lost, limited or counted. The admin APIs have no access delay, and nor has TURN for clients from outside the lab.

A scenario's own [parties by TURN](../../docs/test/scenarios.md#a-party-by-turn) do cross the emulated network. Their TCP is modelled there, and goes on to the relay as a real connection. What one relayed port sends to another is neither delayed nor cut.

With `floating_addresses`, a thread is each site's router, and relays listen at every address of the machine. Only `lab run` has them.

## On separate machines

`meshline lab host` runs a [scenario](../../docs/test/scenarios.md) on a list of hosts. Give each the same command, with its own `--index`:

```sh
meshline keygen run.key      # once; copy it to every host, with the list
meshline lab host scenarios/fleet-whole.toml --hosts hosts --key run.key --start 1800000000 --index 0 --out run
```

`--start` is in seconds since 1970. Sites are dealt out to the hosts in order. Each host runs its sites' relays, stores and callers, and imposes its share of the faults by its own clock.
Host 0 collects the records (600 bytes for each second of an audio call), and writes the report and these tables. `scripts/fleet_phases.py run` sums them up.

| table | has a line for each |
|---|---|
| `relays.csv`, `hosts.csv` | relay, with its processor time and traffic; host, with its load and longest stall |
| `seconds.csv` | second of each host: its cores' time by state and by program, its longest stall, and its datagrams |
| `steps.csv` | relay's start, and its uptake of each `deny` and `publish` |

As root, callers run in a real-time class, and lanes before their relays' other threads. `--relays PROGRAM` runs another version as the relays.

A line of `hosts` is an address, and perhaps a city as its *zone*: `192.0.2.7 london`. Sites are then taken to be at their hosts' zones. Addresses joined by commas share their sites.
**Delay and loss are yours to impose.** Without `--index` the command only prints the layout, and the round trips between zones.

| | |
|---|---|
| a host needs | etcd, `chrt`, ports 2000 to 16383, and for a cut or congestion root and nftables |
| the network | must be private: the stores use no TLS |
| faults | `crash`, `pause`, `drain`, `outage`, `cut`, `congest` (with `mbps`, as a policer), `deny`, `publish`, `rolling-restart`, and those of callers. No target may be `busiest`. Cuts spare callers' own datagrams |
| scenarios | `fleet-whole` (8,400 relays, 140 hosts), `fleet-quarter` (35 hosts). Their `-light` forms have fewer calls, for hosts of eight cores |
| a rehearsal, in namespaces | `scripts/rehearse-hosts PROGRAM scenarios/fleet-rehearsal.toml 5 out` |

### What differs from the lab

- A refused or dropped call is not tried again until it would have ended.
- Relays are asked once a second which calls they carry. Drops in the network's queues are not seen.
- Delays depend on [two clocks](../../docs/test/reports.md#several-machines).

[Scale](../../docs/test/scale.md#on-separate-machines) has the results.

## Scale

### One site of the whole fleet

`unshare -n scripts/site_cost.py PROGRAM 60` runs one real, idle site, and lists 8,340 more relays that never answer. The worst of three runs or more, on an AMD EPYC:

| relays in the site | each takes | a lane's longest turn |
|---|---|---|
| 60 | 0.89% of a core, 23 MiB | 1.9 ms |
| 3 | 0.89%, 23 MiB | 2.4 ms |

A leader takes [a little more](../decisions/operations/bounded-work-for-each-relay.md#the-leader).

### Simulated

Each was [simulated](../../docs/test/simulator.md#millions-of-calls) once, and kept all four promises. The planet is of `5a0c875b`, and [the herd](../experiments/a-herd-on-real-processes.md#in-the-simulator) of `a121cd83`. The journal has [the planet's runs](../experiments/the-planet-after-the-redesigns.md), and [older ones](large-simulations-until-61ee3f41.md).

| `meshline sim run scenarios/...` | calls | fault | hit | usable |
|---|---|---|---|---|
| `sim-planet`: 8,400 relays | 2,994,967 | an edge dies | 7,111 | 100% |
| | | a link is cut | 52,165 | 100% |
| | | Frankfurt goes dark | 36,294 | 95.6% |
| `sim-planet-surge` | 3,244,910 | 50,000 more set-ups a second | | 99.99% |
| `sim-herd` | 240,000 | a link is halved | 200,000 | 100% |
| | | it is cut | 200,000 | 99.98% |

The planet takes 28,000 core-seconds and about 26 GiB. `scripts/calls-fit` says whether a world has room for its calls.

`meshline sim scale` draws what an idle fleet costs. This is from before trunks were bounded:

![Cost, convergence and memory from 100 to 20,000 relays](../../docs/test/scale.svg)

### A full site

`sim-full-site.toml` fills 60 [modelled lanes](../../docs/test/simulator.md#processor-time) until they refuse calls, and kills one. `sim-full-site-loses-ten.toml` kills ten.
