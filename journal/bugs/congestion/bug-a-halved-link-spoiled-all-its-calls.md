# A halved link spoils all its calls when its edges are full

Status: partly mended.

**Found by** a tester of recovery on full relays, in 0.3.0. [The report](../../experiments/whether-recovery-keeps-relays-overloaded.md) has the method.

`halved_link.py`: two edges of one pinned lane each, filled until they refuse calls (60 to 89% busy). Their link (RTT 70 ms) is halved, and has two idle ways round. Nothing else fails.

| % usable, in valid runs | unchanged or traced | patched |
|---|---|---|
| WebRTC, a quarter with video, 530 to 910 calls | **0, 0, 0.1, 0.4, 0.7, 1.4, 3.4, 7, 30, 36, 79** | **45,** 94, 96, 98, 99, 100 |
| library audio, 990 to 1,410 calls | 35, 61, 97, 100, 100 | 100, 100, 100 |
| its changes of path for each call (ideal: 0.6) | 0.8, 0.9, 0.9, 1.0, 2.3 | 0.6, 0.6, 0.7 |

**The controls are not clean.** With no fault, valid WebRTC runs kept 100, 100, and then 76, 83, 77 and 60%, breaking promise 4. In the traced one the same 55,000 packets a second took 71% of a core and then all of it, with next to no stolen time.
So cores here probably vary by more than the quarter that admission keeps, and the lab can't see that. Later, on a quiet machine, the controls kept 100% in four runs of four, and the fault left 49, 61 and 67% with WebRTC (3 and 91% beside a build), and 35 and 69% with the library. The case's bar for WebRTC is 95%. With the fault, the loss began in its first second in every unchanged WebRTC run.

Most ran in turn. Three patched WebRTC runs (94, 96, 100) had the same changes as switches in the traced build. The host took up to 14% of the cores where that was read.
The patched 45 was not traced: it had late losses, and only 530 calls were admitted, so the host was probably slow. Invalid runs kept, with WebRTC, 3, 44 and 45% unchanged and 1, 77 and 98 patched; with the library, 60 and 98, against 84 and 100.

## Loop A: the cut is undone, and the herd goes home

1. The link fills. Its gateway cuts correctly, sends all calls round, and replays about 180 ms of traffic. Both ends fall 10 to 100 ms behind, and say *overloaded*.
2. `Session::take_ack` (`trunk/src/session/receive.rs`) then discards all feedback if the peer is overloaded, and the delay if either end is behind. It must, since datagrams are dated when they are *read*. The link was unseen for 74 to 94% of the burst.
3. `Estimator::judge_test` sees a delay that "did not respond" (8 ms, then 7), and restores the configured capacity, **after 55% of the calls have been told to leave.**
4. After 2 s those calls are granted their way home. The link overflows, which is step 1 again. If the ends are still behind, the queue is advertised as the link's delay or loss, and *all* calls leave: one run had 1,708 legs shed, 1,543 go home and 2,031 leave again.

Step 3 has a second cause. While all calls go round, a busy lane sends the link next to nothing, so the test's first sample comes after the queue has drained (peak 70 ms; samples 2 and 5).

## Loop B: padding keeps the lanes overloaded

A limited link is padded up to a curve that rises with the clock (`Estimator::curve`, `Endpoint::pad`).
- With no feedback nothing stops the curve. One lane sent **565 Mbit/s into a link of 188**, ten seconds after the fault.
- When an overloaded lane sheds video, **padding takes its place** (3 MB/s became 15, in a partly patched run), so shedding frees no time at either end.

One valid run lost 6 to 26% of its packets in each of its last four seconds, after six clean ones.

## The extra work

Both edges together, each second, in that run (traced, 770 WebRTC calls):

| | before | first 2 s | seconds 4 to 8 | second collapse |
|---|---|---|---|---|
| packets forwarded | 140,000 | 157,000 | 141,000 | 126,000 |
| sent round; replayed; sent both ways | 0 | 31,000; 15,000; 4,200 | 0 | 0 |
| retransmissions; parity | 0 | 1,200; 0 | 0; 8 | 7; 190 |
| reservation requests | 0 | 750 | 15 | 230 |
| **padding, MB** (media: 87) | 0 | 0.4 | **37** | **31** |
| datagrams sent | 76,000 | 80,000 | 110,000 | 84,000 |
| time with the link unseen | | 94% | 0 | 93% |
| busiest lane | 89% | 100% | 95% | 100% |

Parity and reservations are small. Replay and detours light the fire, and padding feeds it.

## The fix

- An overloaded relay's acknowledgements say how long their datagram waited, so both ends go on measuring the link. [The decision](../../decisions/one-hop/telling-how-long-a-datagram-waited.md) has the format, and a first build that saw queues where there were none.
- While either end is overloaded the link gets no padding, and its probing curve stands still at all of its gateways and lanes.
- A cut that can't be tested by padding is confirmed if the delay went on rising for the round trip after it.
- Lanes keep [more slack](../../decisions/admission/slack-by-default.md).

Towards an overloaded relay of 0.3.0 nothing is measured, as before. That was tried only in the trunk's stories, and not beside the real program.

These runs were in turn, on eight cores of a machine with a load average near 100. The fixed program was a development build, which is slower. A star marks a run that the lab called invalid.

| % usable (calls up) | 0.3.0 | fixed, with the old slack | fixed |
|---|---|---|---|
| WebRTC with video | 10 (1,125, none refused), 2.2* (731) | 99.4 (883), 70.7 (668) | 100 (508), 93.8* (615) |
| library audio | 100 (1,204) | 100 (1,082) | 97.8* (966), 100* (1,057) |
| its changes of path for each call | 0.88 | 0.77 | 0.88*, 0.88* |

**Left.** Loss now ends in the fault's first second in every run, but that second still spoils calls, since no time is booked for the replay. The aims of 95% in every run, and of 0.75 changes of path, are not shown.
It was not run with two lanes, by TURN, or with ways round that are full.

## At full size

[With 13 relays at each end and up to 39,899 calls](../../experiments/the-herd-at-full-size.md), 0 to 63% stayed usable and most moved twice. The burst filled the hosts' own network for a moment, the ways round were cut for that, and their calls had nowhere to go for five seconds.
Only `scenarios/herd-full.toml` shows that, on 39 hosts. It has no smaller test yet.

**Tests.** In the trunk's stories, `overloaded_ends_still_find_a_halved_link_and_keep_their_cut` and `the_backlog_of_an_overloaded_peer_is_no_queue_whether_or_not_it_tells_its_wait`. The rule on padding has no test of its own. Among [the findings' cases](../../../tests/outside/findings/README.md): `herd/halved_link.py webrtc`, `herd/halved_link.py library`.
