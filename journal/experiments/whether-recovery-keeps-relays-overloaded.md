# Does recovery keep full relays overloaded?

A tester's report on 0.3.0, as it was written. The bugs' entries say what has been mended since.

**Yes for a halved link, and it takes only 800 calls and seven cores.** The cause is in the relays: *a lane that is behind stops measuring its link, and the herd's own burst puts it behind.*
A patch of 57 lines takes the median from 1% usable to 97%. **A transit relay's death did not feed itself**, and nor did stalls inside a site.

*Unchanged* is `bf85ed7c`. *Traced* is that with counters (a trial patch, no LTO). *Patched* is a trial patch. All are real processes unless it says simulator.

- 1: [A halved link spoils all its calls when its edges are full](../bugs/congestion/bug-a-halved-link-spoiled-all-its-calls.md)

## 2. What to mend

a trial patch has four parts. Take them together.

| part | where |
|---|---|
| **Date a relay's datagrams by their arrival.** The kernel's time already reaches `Relay::take_in_by_trunk`. The wait goes into the acknowledgement's delay, so the format stays. This removes two excuses between relays | `relay/src/input.rs`, `trunk/src/session/{receive,acks}.rs` |
| A delay that went on rising for the round trip after a cut confirms it | `Estimator::judge_test` |
| No padding while either end is overloaded | `Endpoint::pad` |
| The curve stands still unless its rate is really sent, and feedback comes | `Bandwidth::review` |

Parts alone, in one WebRTC run each, % usable: the first 58; first and fourth 83; all but the third 95; the second without the first 82; the fourth without the first 43 (invalid). First and second, with more padding: 59, by loop B.
**Do not drop the replay:** with the first two parts and no replay it was 65%, and promise 1 broke.

**The patch is a prototype.** It misses the aim of 98% with video in half its runs, mostly by the first second's burst, for which no time is kept. Two of the trunk's 184 tests fail, and no other crate's were run:
- `a_starved_sender_does_not_take_its_own_lateness_for_congestion` is right. Keep an excuse for a stall between the *sender's* clock and its send, but not for a backlog.
- `a_peer_that_reads_too_slowly_…`: its rig never calls `set_waited`. Make the arrival an argument of `Endpoint::handle_datagram`.

`sim compare` (second sweep, 100 seeds) found no difference beyond noise: 78.2 and 80.4% usable, and 1 and 2 failed seeds. Keep `halved_link.py` as the test: the simulator kept 100% usable when the link was only halved.

## 3. A transit relay's death

It did not collapse. These are `bench big transit --lanes 2 --threads 4 --sites 4` (traced), where one lane inherits as much as in the run of 40,000. All three were valid.

| calls | sibling afterwards | usable, % | its backlog |
|---|---|---|---|
| 6,667, twice | 60% busy | 99.99, 99.91 | 30 and 57 ms, gone in 0.2 s |
| 5,000, on lanes made 1.8 times slower, so that the victim was at its limit of 44% | 78% | 99.7 (video 70) | 87 ms, gone in 0.8 s |

The extra work is one replay of 105 ms of traffic. Parity was at most 3% of datagrams, for 0.1 s. So the big relay's gaps of 5 s are **probably the rig's** (see 5), perhaps with loop A. I did not reproduce them.

**Loop C, in the simulator only: a herd for processor time.** With a way round, and stalls after the death, the full sibling drops a little video. `TransitReport::review` (`leader/src/transit.rs`) advertises the *highest* bucket dropped: 100% within 60 ms.
All calls leave, overload the way round, and come back. Raising it by at most 20 points in 400 ms cut the moves from 491, 439, 476 to 69, 57, 62, but usable calls went from 93, 94, 92% to 89, 92, 93.
The real cure is to book processor time for transit and backups ([an open bug](../bugs/admission/bug-a-gateway-takes-more-transit-than-it-has-time-for.md)). A slowed real relay also advertised 100%, 0.6 s after another's death.

## 4. Stalls

One traced run each. None kept itself going.

| world | stall | usable, % | |
|---|---|---|---|
| site of three, WebRTC with video, just full | one relay, 100 ms, five times | 100 | 697 parties taken from a living relay; clean within 1 s |
| the same | all relays | 99.8 | 513 taken |
| site of three, library, **not full** | one relay, 150 ms, five times | 100 | 2,510 changes of edge |
| two lone edges, WebRTC, full | one, 100 ms | 99.5 | |
| two lone edges, library, full | all relays, 100 ms, **once** | **87** | 4,340 changes of edge for 1,445 calls, and 20,000 reservation requests, over 8 s. This is [a known flight of callers](../bugs/admission/bug-callers-fled-a-stall-to-a-small-site.md) |

A lead: a slowed relay that carried only transit got 38 such callers, and dropped a quarter of its transit packets for a second. `Suspension::put_in_order` sets `percent` as a share of *callers* (100), and `has_call` later applies it to transit.

## 5. Measuring 40,000 calls validly

**Three faults of `bench big` come first.**
1. **Its links are advertised at 63 ms, not 35.** Its clock (`bench/src/lib.rs`, `at`) is not the wall clock, so real relays add an error to the age. In `herd` that turns on copies of audio: **half as many packets again before any fault.** The switch `rigwall` mends it. At 5,000 calls the rig fell from 3.3 cores to 2.5, and legs that moved twice were 2.5% before, 7.8% with it, and **none** with the patch too (one run each, all invalid for lack of idle cores).
2. **One thread is link, edge and parties** (`hosted.rs`). When it is late the *link* has jitter, and no rule can tell a full edge from a late rig. Move the delay line and bottleneck to threads of their own, and call a run invalid only if those, or the parties, are late.
3. **Its edges never learn that they are behind or busy** (no `note_backlog` or `note_busy`). They neither refuse nor shed, so their collapse says little of real ones.

Measured for each 1,000 calls: the rig 0.46 cores, a transit relay 0.1 cores and 148 Mbit/s, each edge 75 Mbit/s. The sets below are estimates from that.

| to show | smallest set |
|---|---|
| the herd's loops | **one machine of 8 cores,** with `halved_link.py`. They depend on how full a lane is, not on the number of calls |
| transit, 40,000 | One such relay sends 5.9 Gbit/s, so no small machine can be it. Lanes share next to nothing: run **six machines of 8 cores, each with 6,667 calls** as in 3, or four with a rig a third cheaper. No media leaves a machine. Give one of them `--sites 140` for the link state |
| the same in one process | 32 cores, if the rig falls from 18 cores to about 12. Its threads turn every 1 ms, where a real lane waits up to 4: try that first. Or 26,667 calls, as now. Repeat runs that the host disturbs |
| herd, 40,000, real edges | **about 29 machines of 8 cores:** 11 at each end (3 lanes with 3,900 library parties, and their generators), 3 for each way round (3.6 Gbit/s in all, and 6 or more in the burst), and 1 for the mailbox |

For the last, no machine can hold the link's queue (3 Gbit/s each way), so give each sender its share. It must be a queue, such as `tbf`: `lab host` has only a policer, which makes no delay.

## Not tried

More than one lane or gateway at each end on real processes; ways round that are full themselves; TURN; 0.2.1; a fleet of mixed versions, where an old peer's lateness would pass for a queue; how soon calls return to a link that recovers. The case `library` was run only through `world.py`.
