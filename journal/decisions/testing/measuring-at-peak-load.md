# Measuring at peak load

**The problem.** The main number is about failures at the load where relays refuse calls, and it had only been measured with time to spare. A script that pinned lanes from outside found
that [almost no call survives there](../../experiments/61ee3f41-at-peak-load.md). The lab could not find that itself: lanes shared cores with the callers, and no fault took their time.

## Taking processor time

| option | |
|---|---|
| SIGSTOP and SIGCONT in turns | not tried. It stops every thread, and a lane does not see it as a wait for its core |
| a cgroup's quota, or a real-time thread | not tried. Both need privilege |
| N spinning threads | leaves only 1/2, 1/3, ... of the core, so 1.3 times the work needs a load picked by hand |
| **spinning threads of several nice values** | any share to within 2%, with no privilege. Asked to leave 0.77, they left 0.75 to 0.79 in each quarter of a second |

`load_share` is of the lane's CPU time in the second before. A lane with a backlog works in larger batches, so its true shortage is somewhat less than asked.

**A trap.** Nice values and idle priority count only within one session where Linux has autogroups. Builds at idle priority in other sessions left a pinned lane 15 to 25% of its core.
The `waiting` column of `lanes.tsv` shows that. It does not make a run invalid.

## Finding the peak

One ramp of calls is not enough. A steep one is refused early (959 of 2,600 admitted, against 1,017 of 1,438), and after its end nothing tests the limit. So a short run with no fault finds the load roughly.
The row then offers 85% of that in 4 s, and 40% more over the 5 s after which refused calls try again, so new calls never stop coming. That is about ten times the usual rate of set-ups, and a lane pays for it.

**A wrong guess** was that the short run would do. With video it found 555, and the row then admitted all its 666. So a row that is not at peak is run again with more. That is decided by the load alone.
"A call was refused" would not do as the test, since calls are refused after any crash. The calls that are up at the fault must be fewer than those offered.

Rows run the lab as a program of its own, since half of failover is in the callers. Each gets a fixed number of cores, because the number of generator threads changes how often a lane wakes.

## The load generator

It takes 1.6 cores for 750 calls, whose edges take 1.0. Its profile is flat: 38% kernel, and no function over 5%, the largest being prefetches.

| option | cores for 750 calls, three runs in turn |
|---|---|
| as it is | 1.69, 1.58, 1.61 |
| huge pages for the lab alone, touched beforehand | 1.56, 1.57, 1.49 |

Five percent is not worth [the risk of stalls](../speed/huge-pages-and-stalls.md), so **it was not made cheaper.** It now has a thread on each core that is left to it.
Rows of two edges were then valid on seven cores in all 48 runs of `two`, `lone` and `neighbour`, though an earlier trial had one just invalid. A collapse of eight lanes is still too much for 20 cores.

## The simulator

With `core_share`, a socket held 8 MB of payload, five times as many audio packets as Linux keeps. A caller's datagram cost what a trunk's did, and a takeover almost nothing.
`host_scale` has a second table of prices. The first stays for runs with a sample, and for the tests whose shares were chosen by it.

- Linux charged 832 bytes for a datagram of up to 190, 1,280 up to 600, and 2,304 from 700.
- 4 µs for a caller's datagram, 1 for a relay's and 1 for a packet fit the busy shares of real lanes in `one`, `two` and `lone`.
- A takeover took about 90 µs in a profile, of which signals and datagrams are charged apart. It is a constant, so **a cheaper takeover does not show** until someone changes it.
- A party's whole set-up took about 600 µs, so a handshake stays at 370. The runs below had 200.

| the rules of `61ee3f41` | real: calls; usable of those hit | simulated at scale 0.25, calls times four | at scale 1 |
|---|---|---|---|
| `one-double` | 818 to 1,095; 0% | 980; 0% | |
| `one-overload-video` | 584 to 752; 0% by audio | 604; 0% | |
| `lone-hiccup` | 1,357 to 1,819; 0%, never clean | 1,680; 0%, never clean | 1,674; 0%, never clean |
| `two-hiccup` | 908 to 1,044; 18 to 100% | 964; 94% | |
| `two-crash` | 921 to 958; **0 to 0.8%** | 964; **56%** | 952; **43%** |
| `two-crash-webrtc` | 755 to 773; **0 to 23%** | 888; **100%** | 883; **100%** |

The lasting collapse shows. **An edge's crash is too kind, above all for WebRTC,** whose checks and takeovers have no price of their own. Trust a pass there only from the lab.
A site of 60 at scale 0.1, offered 6,000 calls, admitted 5,574 and collapsed before its fault. That scale makes each relay's fixed work ten times too heavy. `sim-full-site.toml` offers 5,300.

At `f88bbb29`, where senders heed overload but admission is as released, it admitted 5,249 of those. That is barely at its limit, and its own bound says so. The busiest relay's death left all 96 calls usable.
Ten deaths at once dropped no call, but left a gap of 1,438 ms in audio, and 79% of all calls usable. **Both scenarios missed their `[expect]` there.**
