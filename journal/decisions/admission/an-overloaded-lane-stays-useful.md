# An overloaded lane stays useful

**The problem.** A lane of stock clients with twice its work delivered 25 to 38% of its packets and kept **no call usable,** in four runs of four. The aim is 35% of each, which is 70% of what it could carry.
The simulator kept 43%, so it could not show why. Each relay's counters were logged every 40 ms through `meshline bench peak one-double-webrtc` and `-turn`, and `perf` covered the overload.

## Where the time went

A release build, with a third of a core for 610 WebRTC calls, or two fifths for 715 by TURN.

| | WebRTC | TURN |
|---|---|---|
| carrying a packet, µs | 9.5 | 10.5 |
| reading one and dropping it, µs | 1.5 to 2.5 | about 3 |
| the kernel's share of the lane | 64% | 48% |
| new callers' checks, each second | up to 3,500, each with an answer, a challenge and an echo | thousands, each parsed and given a pair |
| the share that was suspended | 46, 63, 73, 81% | 45, 67, 76, 84% |
| the backlog meanwhile, ms | 260 to 280 for 0.6 s | 240 to 290 for 1.3 s |

The first step takes dropping to be free. It was not, so the backlog went on growing, and the calls that were kept were late.
The limit is a lane that spends nothing on what it drops: about 50% at twice the work, and 40% with a quarter of its core.

## What was built

1. **A socket filter drops suspended clients' RTP,** and all video while the lane drops that. It is classic BPF, a binary search over address, port and TURN channel, and exact.
2. **New parties' checks are dropped** while calls are suspended ([the bug](../../bugs/admission/bug-an-overloaded-lane-answers-new-calls.md)). TURN also drops video unread.
3. **Stock clients that came back too soon give way again from 50 ms,** up to the share that was spoilt anyway. Before, the backlog went to 130 ms and beyond each time, which put the other calls at risk.
4. **Time spent behind counts as busy** when calls are let back. A starved TURN lane read 33 to 60% while it never slept, since excused work is timed by the wall clock, and so let all calls back at once.
5. **The first step uses the backlog's mean growth,** if that is more than its moving average. A starved lane has only three or four samples by then, and took 38% where 70% was needed.
6. **The queue is filled for 5 ms of processor time,** and not of the clock. With a quarter of a core, the socket of a WebRTC lane overflowed by 4,800 datagrams.

These are optimised development builds, on four quiet cores beside another row. **Each figure is one run,** and runs differ by about ten points. The steps were not all measured apart.

| usable, and delivered, % | `one-double-webrtc` | `one-double-turn` |
|---|---|---|
| before (release builds) | 0, 38; 0, 36 | 0, 38; 0, 25 |
| 2 and 3, with the rival controller below | 37, 41 | 22, 42 |
| the same and the filter | 29, 49 | 0, 32 |
| 1 to 3, with measured steps | 49, 52; 34, 44 | 35, 45; 0, 29 |
| 1 to 6, but no filter for video | 37, 48; 43, 51 | 45, 52; 38, 45 |

Other rows, in the same way. Those of `lone` and `theft`, and a figure before an arrow, are from a build with no filter for video.

| row | usable, % | delivered, % |
|---|---|---|
| `one-double-webrtc`, all steps | **25, 33,** 41, 37 | **34,** 49, 47, 45 |
| `one-double-turn`, all steps | 37, **31,** 35 | 48, 44, 45 |
| `one-double`, by the library | **15, 32,** 47, 46, **28,** 48 | 63 to 87 |
| the same before, a release build | **32,** 46, 100, 49 | 67 to 100 |
| `lone-double-webrtc`; `-turn` | 36; **27** | 46; 35 |
| `one-theft-webrtc`; `-turn`, where the limit is about 36 | 21; 37 | 30; 47 |
| `one-double-webrtc-video` | 31 → 47 | 30 → 48 |
| `one-double-turn-video` | 0 → 34 | 27 → 33 |
| `one-overload-webrtc-video`, by audio (aim: 95) | **86 → 85** | 57 → 56 |
| `one-overload-turn-video`, by audio | **90 → 89** | 56 → 58 |

So a lane now delivers about what it could carry. The share that stays usable is set by the first step, and stock clients missed 35% in three runs of seven.

## What failed

- **A share that follows the backlog.** Each new millisecond of backlog suspended another 0.5% of the calls, with no steps or settling times. The commit "Try a share of suspended calls that follows the backlog" has it.
  The simulator could not tell it from steps. With a filter it overshot, to 70% where 48% was enough: the kernel drops at the queue's tail, so a step shows only a whole backlog later.
- **Steps 3 and 5 for the library.** `one-double` fell from 49% usable and 69% delivered to 19 and 28. Its callers resend before they bundle, and send a burst when they come back. Both looked like lack of time, and 77% were suspended twice a second.
  So the two steps apply only where most packets are stock clients'. The library needs no filter, since a suspended caller stops sending.

Not built, by argument: a filter on a hash of the address needs no list, but drops one direction of each call. A second socket for each suspended client costs a system call each. eBPF's maps need a privilege.

## What it costs

- Compiling a filter took 2% of an overloaded lane's time, and listing TURN's channels 1.7%. A lane that sheds nothing has no filter.
- The kernel counts a filter's drops with overflows. They are told apart by how full the buffer is, so an overflow that has already been read away may be missed.
- With GRO the filter sees a run as one datagram. It passes any of over 1,500 bytes. A check that a card has joined to one short RTP packet would be dropped with it.
- A new stock client gets no refusal while calls are suspended. It uses another relay, or waits.

## What is left

- **The first step comes at 180 to 200 ms,** since the backlog is sampled at its least, and a starved lane's turns are 40 ms long. The backlog then peaks at 230 to 290, and a second step follows that is not needed for long.
  A step from 100 ms would also fall on takeovers, and was not tried.
- At 1.3 times the work, dropping all video only just stops the backlog, even in the kernel. Video is 44% of the packets, but a frame leaves in one system call. 12% of the calls are then suspended to drain it.
- **The lab's network is loopback, where the sender pays for the kernel's receiving.** Behind a real card a filtered packet still costs its interrupt's core the way up to the socket. That was not measured.
- A neighbour goes on forwarding a suspended call. Its packets are decrypted in bundles, and then dropped.
- With a quarter of its core a lane of the library delivered 62% in one early run, but keeps hardly a call usable. Its callers double their datagrams before they hear of the overload, and the socket overflows.
- With several lanes, a TURN worker knows only its own lane's calls by age, and drops the others by their hash. That was not run.
- The simulator has no filter, and its TURN server has no gate. So only real processes show steps 1, 4 and 6.
