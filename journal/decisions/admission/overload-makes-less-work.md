# Overload makes less work

*[Bundling under overload](bundling-under-overload.md) has since changed some of these rules.*

**The problem.** At `61ee3f41` a lane that passed 100% did not degrade. It collapsed, and could stay collapsed
([the baseline](../../experiments/61ee3f41-at-peak-load.md)). Two lone relays at 84% busy lost 35 to 74% of their packets in every second after one pause of 150 ms.
At 1.3 times its work a lane lost 79 to 93%, audio included. The counters showed why:

- The socket overflowed, and senders took that for a lossy path. Parity, resends and probes took arrivals from 90,000 a second to 230,000.
- The kernel dropped from all calls alike, so none stayed whole.
- [The old rule](a-relay-that-falls-behind.md) waited for a queue of 130 ms that still grew. A full socket's queue is shorter, and does not grow.

[The manual](../../../docs/design/overload.md) says what was built. This says how each part came about.

## Each step by itself

**1. Saying so.** The ack's flag byte was full. Values of `reordering` over 40 were free, but an older sender would answer them with more parity.
The runs are always odd in number, so one more varint carries flags, and an older reader takes it for a run that says nothing.
On real lone relays, paused for 150 ms, one run each:

| at the relay that stayed overloaded, each second | `61ee3f41` | with the flag alone |
|---|---|---|
| offered to its socket, for each caller | 120 | 56 |
| delivered | 50,000 | 88,000 |
| trunks found silent | 350 | under 10 |
| needless changes of edge, in the run | 2,985 | 20 |

So the loop was gone, and 43% was still lost: London's callers had fled to Paris, which then had 170% to do.
In the simulator the flag alone cured two known issues of the `starved` world. It replaced the senders' own guess at a standing backlog, with three constants and a timer.

**2. Dropping at the head of one queue, and not in several sockets.** The plan was a socket for each class. That was not built, for three reasons that were argued and not measured:
audio would overtake video inside one session, which a trunk reads as loss; a bundle between relays holds both; and no stateless filter knows which call is newest.
Dropping before decrypting costs about a tenth of carrying.

The first form left the input in the socket, and counted its fill as wait. It overflowed for the first half second of every overload:
8 MB hold only 100 ms of a busy lane's input, and the kernel frees that memory in quarters, so the fill is a sawtooth.
Now a lane that is behind moves its input to a queue of its own, and the fill is not used. Overflow at the onset fell from about 9,600 datagrams to between none and 4,000.

**3. Suspending whole calls.**

| tried | result |
|---|---|
| a PI controller; one datagram of a suspended caller is read each 150 ms | real lane at twice its work: the share hunted from 45 to 90%, and 10% stayed usable. The keepalives and their acks were a fifth of the work |
| the same, and the caller is told to stop | it hunted from 0 to 77%, since a caller came back only 250 ms after it was let in. 10% usable |
| measured steps, 250 ms apart | the second step saw the cost of telling the callers, and overshot from 52 to 81% |
| steps 450 ms apart | simulator: 47% usable, at 53% suspended |

A call that is suspended for 200 ms is spoilt, so what counts is the highest share ever reached, and not the mean. That is why a controller that hunts is wrong here.

**4. Bringing them back.** Seconds until loss ended, in the simulator, after 5 s at twice the work, and at a tenth of a core:

| as many return as would make the lane | twice | a tenth |
|---|---|---|
| 90% busy | 2.0; never for WebRTC | 1.3 |
| 110% busy | 1.4 | 1.2 |
| the same, at each new reading, and all of them if it is half idle | 0.5 | 1.0 |
| the same, and each is told at once | | under 1 |

A lane is 90% busy when it stops admitting, so aiming at that left its last calls out for good.

**5. WebRTC parties** have a loop of their own. A suspended one looks quiet, so it was challenged ten times a second. Its echoes waited in our queue,
and that wait then counted twice more in its packets' ages. In the simulator:

| | usable at twice the work | usable audio at 1.3 times, with video |
|---|---|---|
| as for the library | 0% | 76% |
| no heartbeats from an overloaded lane (with the second row of step 4, and later thresholds) | 36% | 84% |
| and its video is dropped unread | 36% | 100% |

**6. The budget.** Every trunk had 512 kbit/s for repair, nine times an audio caller's rate. It now has its own rate, within 32 and 512, and probes draw on it.
No gain was measured, since the flag had already ended the loop. It bounds a sender that does not hear the flag. It costs nothing that can be seen:

| usable, of the calls hit | seeds | `61ee3f41` | with steps 1 to 3 and 6 |
|---|---|---|---|
| plain sweep, from 730000 | 600 | 82.37% | 82.37% |
| `--realistic` | 600 | 80.56% | 80.56% |
| `--realistic --last-miles`, from 740000 | 300 | 73.18% | 73.16% |

The same numbers of seeds failed. `last-mile`, `lossy-links` and `lossy-long-haul` gave identical figures on seed 11.
Replays are not charged: each packet is replayed once at most, and they are what saves the calls that a failure hits.

With every step, and other changes of the same day, the first two rows were 82.34% and 80.56%, and 200 seeds of `--realistic --webrtc` from 750000 gave 47.49% against 46.55%.
An earlier such build gave 72.29% in the third row.

## On real processes

`meshline bench peak`, old and new by turns, on seven cores of a machine whose other cores were all busy. A lane's speed changed by 1.6 times within a run,
and lanes were up to 100% busy before the fault, so the work was often more than the row says. Several runs refused too few calls to count as at peak.

| row | figure | `61ee3f41` | now |
|---|---|---|---|
| `one-double` | seconds until loss ended | never, three times | 0.4, 0.5, 0.5 |
| | usable (the aim is 35%) | 0, 0, 0% | **32, 0, 0%**; 45% in an earlier run |
| | delivered (35%) | 41, 38, 38% | 42, 37, **29%**; 48% |
| `one-overload-video` | usable audio (95%) | 0, 0% | **70, 43%**; 64 and 57% before the change below |
| | seconds until loss ended | 2.4, 0 | 0, 0.1 |
| `lone-hiccup` | seconds until loss ended (1) | never, twice | **6.6, 1.8**; 6.9 and never in two earlier runs |

A third pair of `lone-hiccup` was invalid. In the run that ended after 6.9 s, 885 callers had fled to Paris, and loss lasted until they went home.
In the one that never ended, the relay was losing packets before the pause. These runs also showed the last video and a third of the calls giving way in one moment,
so dropped video now has 120 ms to show whether it is enough. Why no call stayed whole in two runs of `one-double` was not looked into.

**So the aims for 1.3 times and twice the work are met in the simulator, and not shown on real processes.**

## Wrong guesses

- That real processes could tune a controller on a shared machine. A lane's speed varied by 1.7 times within seconds. The simulator's lane found every fault of steps 4 and 5 in one run.
- That `busy` is true under theft. A lane that wakes and waits for its core counts that as sleep, so it reads 0.3 where 0.75 is right. Too many calls then come back, and are suspended again. Those were spoilt already.

## What is left

- Callers that fled to a lone neighbour keep it overloaded until they go home.
- With a quarter of the time that it needs, or less, a lane keeps no call usable. The first half second spoils them all. It still recovers within a second.
- A relay can admit more WebRTC video than it can carry, since that video starts slowly. It then sheds video every two seconds, with no fault at all.
- The TURN server's threads have sockets of their own, and shed nothing in order. A lane counts their queue as backlog, and drops their calls' media after taking it. No test covers that.
- A flood of junk shares the socket with calls. Reading it is cheap, but one faster than a lane can read overflows for all.
- A suspended caller is not told why its call is silent, and its record may blame its last mile.
