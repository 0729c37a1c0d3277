# Pacing onto a link

**The problem.** `herd.toml` passed in the simulator and on a quiet host, and failed every run on a noisy one. We believed that stalls
set off false silences, that our own replays and detours then overflowed backups that were 85% full, and that this was taken for congestion.

## Making it repeatable

In one lab run on a busy machine (invalid: the load generator was up to 245 ms late) the 24 lanes logged 184 stalls: one for each
lane every 7 s, of 45 ms at the median and 68 at the 90th percentile. The simulator now has [`[[stall]]`](../../../docs/test/scenarios.md#stall), and
*noisy* below means stalls of 20 to 100 ms: of each relay every 7 s, of each crowd of callers and each site's network every 4 s, and of everything every 15 s.

One kind at a time (everything: every 3 s), one seed, the share of all calls usable. The first two scenarios are the congestion and the cut of `herd.toml`, and the third is a short `surge.toml`.

| stalls of | congestion, `c47b825` | cut | full links | congestion, `70c1847` | cut | full links |
|---|---|---|---|---|---|---|
| nothing | 99.9% | 99.7% | 94.7% | 99.9% | 100% | 100% |
| callers | 99.9% | 99.5% | 93.4% | | | |
| everything | 100% | 99.6% | 93.4% | | | |
| a relay | 95.8% | 100% | 83.4% | | | |
| the network | 39.0%, a gap of 1.8 s | 48.7% | 44.2% | 99.0% | 100% | 99.3% |

So the belief was half right. A backlog by itself is harmless, and so are the callers' replays. The harm comes when *links* seem to fail: several do at
once, though backups are reserved for one at a time; and each was published as down, which moved every call, for seconds, because of 60 ms.

## What was chosen

1. **Nothing overfills a link's queue, because nothing but audio may enter it out of turn.** Video waits at the gateway (`relay/switch/gate.rs`), and the
   link's own queue holds about 10 ms. So a queue that a trunk sees is a fall in capacity. The length of the wait says who may join: admitted
   frames always, then frames on their own backups, other detours, replays, and last what never had room.
2. **Gateways divide the link by need** (`shares.rs`). Equal shares fail because each gateway of a small site carries its own callers. They
   speak only while one is short, and a share grows only when the others have acknowledged it.
3. **Nothing slow to undo is done in a silence's first 120 ms** (`wire::STALL`). Frames go both over the link and round it. Only then is the link
   published as down or rested, and only then is a relay put on probation.
4. **A machine that is behind says so** in its acknowledgements, whose times then say nothing of the path. A delay on most of a relay's links at
   once is not acted on until packets are lost. Both came from the lab: a starved relay had every link *to* it shed calls, and a slow emulator all links.
5. **A stall widens the margin for a second, not for ten.** With false alarms cheap, the old lesson was the larger harm: after a stall, a real cut was found
   130 ms late, and 54% of its calls stayed usable. A stall was also often learned as a burst of loss, because datagrams overtake each other in the rush after it.

## The replay, on a full link

A cut used to lose 19 packets a call in the short `surge.toml`, and 40 at most. The backup had room for a third of the replay, which went oldest
first; and the oldest third is what had arrived, with only its answer lost. Now the newest go first, and live video lets a replay in for up to 75 ms.

| three sites, 60 Mbit/s links, 30 video calls, a cut | seeds | usable | gap, ms, median / worst | most lost by a call |
|---|---|---|---|---|
| `c47b825` | 3 | 67 to 90% | 127 / 173 | 31 to 42 |
| the whole line oldest first | 3 | 90 to 100% | 147 / 203 | 18 to 19 |
| all spare frames let live ones by | 5 | 90 to 97% | 128 / 242 | 10 to 23 |
| only replays do, and not for long (chosen) | 10 | 100% | 133 / 179 | 0 to 10 |

The wait allowed to a replay trades loss for gaps. On 15 noisy seeds of the short `surge.toml`, 50, 65 and 80 ms lost 606, 434 and 349 packets a run, and
kept 89%, 83% and 83% of calls usable, which is within the noise of so few seeds.

## What failed

- **Calling off a replay** when its trunk answered after all. It gained nothing that five seeds could show, and lost a packet in the test of stalls; we think one that had
  been taken back before it was ever sent.
- **Letting old video jump the gate.** After a stall most frames are old, so the link's queue grew again. They now get an earlier place instead.
- **Holding a silent sibling's share** for the whole 120 ms. When an edge died on a full link, its callers' video waited behind a share that nobody used, and
  about half were unusable. Now it is taken at once if another sibling answers.
- **Real-time priority for the lab's threads** makes a run valid, and the relays' stalls five times as frequent.

## What is left

**In the simulator**, noisy, at `b9363f4`, seeds 21 to 25. Recovery held in all fifteen runs.

| | met its `[expect]` | usable | what was missed |
|---|---|---|---|
| `herd` | 1 of 5 | 92.8 to 99.4% | a fault's usable share twice (92%, 94%); five reroutes once; `admission` twice, by a few bystanders' gaps |
| `surge` | 1 of 5 | 63.6 to 100% | the usable share four times; `admission` once |
| `single-failures` | 2 of 5 | 94.0 to 100% | the audio's gap three times; a fault's usable share twice (83%, 91%) |

At `70c1847`, `herd` met it on seeds 1 to 3. The misses that we looked into are gaps of 200 to 300 ms: a failure costs about 130 of the 200, and a stall
on top of it, or two stalls in a row, take the rest. A wait at a full link adds to that. Giving admitted video a head start of 35 ms did not cure it.

**In the lab**, `herd` on a machine of 32 cores that others kept busy. Every run:

| code | load average | lanes' stalls | result | usable | lost | drops on links |
|---|---|---|---|---|---|---|
| `c47b825` | 26 | 184 | invalid | 22.9% | 0.26% | 370 |
| `70c1847` | 30 | 184 | invalid | 0% | 0.13% | 0 |
| the same, real-time lab threads | 20 | 867 | **missed**, recovery broken | 38.2% | 5.2% | 231 |
| with "a machine that is behind says so" | 54 | 34 | met | 100% | 0.002% | 0 |
| the same, an hour later | 50 | 845 | **missed**, admission broken | 46.5% | 0.23% | 0 |
| and the rule on delays that links share | 20 | 2,578 | invalid | 0% | 21% | 17,114 |
| `b9363f4` | 63 | 5,146 | invalid | 0.3% | 35% | 8,350 |
| the same with the head start | 29 | 2,118 | invalid | 14.8% | 7.7% | 24,167 |
| `3a6e2e4` | 35 | 1,882 | invalid | 15.6% | 6.2% | 9,937 |
| the same | 50 | 2,057 | invalid | 13.0% | 8.5% | 8,909 |
| the same, holding a silent sibling's share | 42 | 3,626 | invalid | 9.1% | 20% | 1,747 |
| an early form of `b9363f4`: oldest first, and no probation | 52 | 761 | **missed** four bounds | 57.3% | 0.34% | 0 |
| a late form of it | 56 | 1,677 | **missed**, recovery and admission broken | 16.5% | 8.5% | 17,080 |

**Relays that were short of processor time still stormed** (for what came of that, see [a relay that falls behind](a-relay-that-falls-behind.md)). In the run that we looked into, the six relays of London and New York were late all the time, and their callers
changed edge about 300 times a second, which is more work again. Links overflowed, so the gates did not hold. The simulator did not model this.
Under starvation **the later code does worse than the earlier**. Taking a silent sibling's share is not the cause, or not alone. We suspect that stalls which were
wrongly learned as bursts of loss kept margins wide, and so damped the moves.

**Who should remember a stall.** One valid run in which every trunk remembered stalls for four seconds again, and three times over, kept 86% usable. But a link's
cut is then found late. The noisy `surge.toml` in the simulator, seeds 31 to 34, at `284f45e`:

| the longer memory is for | usable, of the calls that the cut hit |
|---|---|
| nobody | 100, 75, 96, 95% |
| every trunk | 21, 32, 50, 65% |
| **callers only** | 100, 92, 82, 95% |

It is the callers' moves that feed the storm, so they have it. **That this ends the storm is not shown.** The three were run side by side on a machine
far too busy for any of them: all were invalid, with nothing usable, and callers changed edge 54,000, 43,000 and 41,000 times.
