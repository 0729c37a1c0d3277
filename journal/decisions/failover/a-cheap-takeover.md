# A cheap takeover

**The problem.** At `61ee3f41`, two one-lane relays that were filled until they refused calls left 0 to 2.5% of the calls usable when one died.
Even at three quarters of that load the longest gap was 192 ms, of the 200 allowed. A light load already spent 117 on detection.

**How we knew where the time went.** `perf` on the survivor, over the first 250 ms, with about 700 callers taken over. All figures here are from real processes
over loopback, on a machine that was compiling on its other cores. The same run could differ by 30 ms, so only large differences mean anything.

| work | library callers | WebRTC parties |
|---|---|---|
| `Attach`, tickets, status and signals | 30 ms | 80 ms |
| of which `wire::message::encode` | 10 | 47 |
| answers to probes, 3.5 for each caller | about 23, computed | |
| status and media sent again, since their acknowledgements were in the queue | about 1 datagram for each caller | |

The audio replay was a wrong guess: it is one bundle for each caller. Video is about 19 datagrams for each caller that has it.

## What was changed

1. **The standby is probed when an acknowledgement is overdue,** and not 20 ms later when the edge is silent. Its answer is then there by the time of the verdict,
   and has not waited behind other callers' failovers. It takes one probe and not a run of four. Only a wired caller does this: the others have their standby watch the edge.
2. **Messages are encoded into one buffer.** Postbag's writer allocates twice for each struct, and makes a call for each byte of a ticket. The bytes are the same.
3. **Tickets and news for other sites are chores,** done 16 a millisecond and not while input waits. A leg's two or three tickets become one.
   At first a status that lifted a limit on video waited too. An overloaded lane then suspended audio on three seeds of four, so it no longer does.
4. **A caller that has failed over to a clean trunk repeats `Attach` after 250 ms,** and not 60, since its status may now come late.
5. **Video older than 35 ms is replayed 40 ms later,** if the path is short enough. So no caller's `Attach` queues behind it.

## What each gained

Each was switched off alone. The figures are the median and the longest gap of the calls hit, in ms, for each run.

| switched off | 720 audio calls | 520 calls, a quarter video | 480 WebRTC calls |
|---|---|---|---|
| nothing | 123/188, 119/142 | 111/147, 109/123, 102/113 | 134/139, 115/135 |
| 1, the early probe | **146/163, 149/208** | | |
| 2, the encoder | 110/124, 107/117 | | 156/161, 113/119 |
| 3, the chores | 118/146, 111/121 | | 154/170, 112/117 |
| 5, the held video | | 119/145, 117/153, 114/134 | |
| all five | **187/290, 153/246**: 71 and 98% usable | | |

The early probe is worth about 27 ms, and the held video about 9. The encoder and the chores remove much the same work, so either alone is lost in the noise.
Together with the fourth they are worth 5 to 40 ms at the median, and 40 to 130 at the worst. The fourth was not measured alone.
In the profile of a takeover of WebRTC parties, encoding fell from 47 ms to about 5, though that run took over fewer.
A library caller now costs about 30 µs beside its signals, which is the simulator's price.

## What was not done

| idea | why not |
|---|---|
| The standby opens each ticket in advance | opening takes about 5 µs. Sending every ticket to the standby too would cost more all day than it saves once |
| Put off the signal to the other party's edge too | a packet for a WebRTC party is pinned to its edge, so media waits for that signal. So do two parties who move together, until the standby has missed their edge itself |
| Put off the news for siblings | the next successor bids 150 ms after the failure unless it has heard, and would draw the party away |
| Move with no second opinion on a wired last mile | it saves no more than the early probe, and the first stall of the caller's own network would move it |

**What it costs.** An edge that stalls for 50 to 70 ms now loses its wired callers, where it took about 70 to 90. They lose no packet by that.

**What is left.** A WebRTC party's packets to a dead edge are lost for good in a site of two. With video that can be over 1% of a short call, at any load:
87% of the calls hit were usable in a run of 11 s, with no gap over 137 ms.
