# A lane count for each relay

*Written at `c8b628f`.*

**The problem.** [Lanes were the whole overlay, several times over](lanes-instead-of-shared-state.md), so their number was the same for every relay in the world.
A large host could not use more cores than a small one, and a change ended every call. Each lane probed, elected leaders and spread link state
for itself: an idle relay took 0.67% of a core with one lane, and 2.18% with four. Each lane also had a fixed share of every link, so a thin link
refused calls that it had the capacity for.

| option | trouble |
|---|---|
| keep one number, make it large, and run several lanes on a thread | it needs no code. But a one-core host then has 16 thin trunks to each neighbour, 16 times the probes, and a sixteenth of each link for a call |
| one state machine, with system calls and encryption on other threads | every packet crosses threads twice, and the one machine still sees them all: a transit relay does little else |
| each lane a relay of its own in the directory | a site has at most 256 relays, siblings are a full mesh, and every choice of standby or gateway must know which share a host |
| one port, with the kernel steering by session id | the count would be private to the host, which is better. But STUN, DTLS and SRTP carry nothing to steer by |
| **a count for each relay; the call's hash picks the lane at each hop; the first lane does what is needed only once** | a neighbour is now several trunks, and lanes must talk |

**The choice** was made by reasoning, and only the last was built. [The design](../../../docs/design/lanes.md) rests on three things that kept it small.

- **Ranges of the hash, not remainders.** With remainders, 7 lanes and 8 need 56 trunks. With ranges they need 14.
- **The trunks to one neighbour hide behind one peer,** as in link aggregation. Gateway choice, detours, replays and braids did not change.
- **A signal may arrive at any lane,** and is handed on inside the process. So packets' headers did not change either.

## What it buys

| idle, among 36 relays at 12 sites | 1 lane | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| % of a core, in two successive minutes | 0.37, 0.32 | 0.40, 0.36 | 0.45, 0.38 | 0.53, 0.46 | 0.72, 0.61 |

Those are real processes on a busy machine, with one relay of each size among relays of one lane. In the simulator, nine idle relays with one call send 210 probes
a second with one lane each, and 256 with sixteen.

On a quiet machine, in one run at `c0d29e7`, eight lanes carried 6.99 times what one does in transit, and 6.82 times as an edge.

`scenarios/mixed-sizes.toml` is `single-failures.toml` with one to eight lanes in a relay. In the simulator all six failures leave 100% usable, and the longest gap is 200 ms.
Its one run on real processes was invalid: the machine's load was 34 to 70, the emulated network fell behind, and almost no call was usable. A short test on real processes does change
the lanes of a site's two relays in turn, under a call that loses nothing.

## What it costs

The same fresh seeds, with one lane and with one to eight:

| | seeds | failed, one lane | mixed | usable of those hit, one lane | mixed |
|---|---|---|---|---|---|
| the first sweep, before `cdea207` | 100 | 0 | 0 | 74.2% | 72.0% |
| the second, the same | 300 | 4 | 7 | 82.1% | 79.1% |
| the first, at `c8b628f` | 300 | 0 | 2 | 85.6% | 83.0% |
| the second, the same | 300 | 8 | 9 | 67.2% | 67.6% |

None broke promise 2 or 3. These worlds have a few dozen calls, so a lane has one or two. We looked at two of the worst seeds. In one, a trunk with a single audio stream took longer to be sure of a cut.
In the other, a lane whose one video stream met a small MTU saw a third of its bytes lost, and cut the whole link's estimate. We added no rule for either: a relay with so few
calls should have one lane.

## What we got wrong

**Even shares of the relay's rate.** The reservation tables no longer know of lanes, and we thought that hashing would be even enough. We filled three relays of 400 Mbit/s
with video, and killed one:

| usable, of the calls hit | 1 lane | 4 | 16 |
|---|---|---|---|
| even shares, two seeds | 99.2, 100% | 91.7, 91.7% | 78.7, 82.6%, and promise 4 broken once |
| shares that follow use, the same seeds | | 97.6, 96.7% | 95.1, 95.0% |
| three more seeds | 99.2, 95.8, 100% | 99.2, 97.4, 96.0% | |

So lanes now tell each other what they use. Full relays whose lanes have only 10 Mbit/s each still keep just 62 to 76%, against 91 to 100% with one lane, though the promises hold.

**A storm of reports.** A link's gateways space their reports by the number of siblings. A lone relay has none, so its lanes answered each other without pause, and the simulator ran out of time.

**Old credentials name the old port.** One relay could change its size with no call ended, but after all of a site's had, its callers knew no working address there. Edges now tell them.

**Passing on only the silences that outlast a stall** looked like a cure for a surge of probes that we saw when 1,764 lanes were started on one overloaded machine
(1,317 a second for a relay of 32 lanes, and 73 for a relay of one). It changed nothing that we could measure afterwards, so it is not in.

## Two old faults that this found

- **Crossed handshakes could fail for ever.** If a welcome and a hello from the same relay were handled at the same instant, each end kept a session that the other refused. Both
  then redialled in the same rhythm. It needs exact timing, which sixteen times as many trunks supplied. The tie now goes to the offer.
- **A crew whose far crew had died** passed each packet back and forth between its two gateways, and then dropped it, once both trunks were down. It took two crashes
  at one site, which a rehearsal for the planet happened to draw. A gateway with no trunk left now passes packets to another crew (`found/a-whole-crew-dies.toml`).
