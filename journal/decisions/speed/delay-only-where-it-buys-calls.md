# Delay only where it buys calls

Code: `daemon/lanes/beat.rs`, `Relay::cpu_fullness`. It follows [a beat that fills a turn](a-beat-that-fills-a-turn.md).

## The problem

`scenarios/steady.toml` had a median stretch of 5.8 ms, where 0.2.1 had 3.4 and the limit is 5. The beat grew with `busy`, and reached 4 ms at 20%.
That fleet's lanes are about that busy, with a third of the calls that they would admit. So they paid the whole delay for time that they had no use for.

## The options

| the beat grows with | why, or why not |
|---|---|
| `busy`, from 25 to 38% | not built. A site of two refuses calls at 44% and a large one at 62%, and `policy.most_busy` moves both. The range is also so narrow that the beat would swing, by arithmetic: a longer beat lowers `busy` |
| refusals, or overload | not built. Admission goes by the last 4 s, so the lane would have refused calls by then |
| **the figure by which the lane refuses calls** | it has the site's size, the policy and the calls that were just admitted, and is already smooth |

The beat is 1.4 ms until that figure is 0.5, and 4 ms from 0.8. It begins to grow at 23% busy in a site of two, and at 32% in a large one.

## What it gave

The scenario was cut to three sites and 450 calls, so that it fits eight cores and each relay has about the same load. These are single runs, on a machine whose other cores were full.

| | stretch, p50; p99, ms | cores, with the stores |
|---|---|---|
| before | 4.8; 5.9 | 2.26 |
| after | **3.4;** 4.4 | 2.54 |

| calls admitted, in turn | before | after |
|---|---|---|
| `two-crash-webrtc` | 747, 746 | 809, 764 |
| `two-crash-webrtc-video`, and `two-steady-webrtc-video` | 630, 599, 566 | 579, 555 |

Runs of one build differ by as much. At the limit both rules give the same beat.

## What it costs

- A light fleet uses about a tenth more CPU time, which it has to spare.
- The beat follows a steep ramp a second late. One lane that was filled in 4 s refused calls at 42% busy, and then settled at 36.

## Longer turns, again

A turn is full at 48,000 bytes, so a full lane with video has a beat of 2.5 ms or less. Four times that was tried.

| | 48,000 | 192,000 |
|---|---|---|
| wake-ups a second, in `two-steady-webrtc-video` | 390 | 235 |
| calls admitted there, and in `two-crash-webrtc-video` | 555, 579 | 584, 547, 558 |
| usable of those hit, % | 97.9 | 96.6, 96.5 |
| 500 mixed calls over veth, with `--against` | 1 | 1.00, 1.01 |

**It was left.** A wake-up that does nothing costs 30 µs on this virtual machine, by `nanosleep` or `timerfd` and with any slack. So 155 fewer save half a point of 44, and perhaps as much again in warm caches.

**A wrong guess** was that a full lane still woke 700 to 2,000 times a second, and that those made up the part of `busy` that does not grow with the calls. [It is mostly other work](../admission/what-a-survivor-is-measured-to-inherit.md).
