# Letting input gather

*Written between `ef17f0a` and `eb6ebd6`, with figures from working copies of that time.*

**The problem.** An edge's callers send at random moments, so a lane that wakes for each datagram never gets a
batch: each packet pays for a `ppoll`, a `recvmmsg`, a timer pass and a `sendmmsg` of its own.

**The options.** A lane that has just been busy can sleep for a fixed time without watching its socket (never
past a timer). A quiet lane still wakes at once. Two relays carried 200 audio calls between them on loopback, each
caller on its own socket and phase, from a throwaway program on the caller library. Three rounds, in turn; the delay
is from caller to caller, through both relays.

| gather | % of a core, each relay | delay p50, ms | delay p99, ms |
|---|---|---|---|
| none | 29.7, (see below), 28.5 | 1.12, 0.82 | 8.1, 4.3 |
| 200 µs | 23.7, 21.1, 23.0 | 1.01, 1.02, 0.98 | 4.5, 4.7, 4.1 |
| **500 µs** | 17.6, 15.8, 20.2 | 1.24, 1.23, 1.21 | 4.6, 4.8, 4.0 |

The machine had three times as many runnable threads as cores, and these processes ran at `nice -10`. So compare the
rows, and don't take the figures as a relay's cost: thirteen later runs at 500 µs, on a later build, ranged from 20 to 28%
with 200 calls and from 23 to 32% with 300. A first attempt at ordinary priority measured only the scheduler
(medians from 0.9 to 200 ms), and was thrown away.

**The choice** is 500 µs: about a third less processor for about 0.1 to 0.2 ms at each relay. Longer was not tried, since
with bundling it would use up the 2 ms that a relay may add. The first guess, 200 µs, was too timid.

**Not explained.** In the second round with no gathering, 33,500 of 100,000 packets arrived, with ordinary delays.
That is exactly 67 calls' worth, so the other 133 were probably refused. The calls were all placed at once, 3.2 s after
the relays started, without asking `/readyz`. The reason was not recorded, and the thirteen later runs had no refusal.

## Seen on the way

- **Idle.** In a fleet of 12 sites of 3 relays, a relay with one lane used 0.27 to 0.55% of a core (median 0.32). Each lane
  probes for itself, so with four lanes it was 0.91 to 1.70% (median 1.02): over the aim of 1% for a relay.
- **Allocation.** With `malloc` counted, a relay allocated about 11,500 times in 4 s while 80,000 frames passed. The sockets
  and the lane's loop allocate nothing by design; where these come from was not traced. A relay that was starved of the
  processor allocated up to 250,000 times.

The allocations and the idle cost are followed up in [what a packet costs](what-a-packet-costs.md), which also
replaced the fixed 500 µs with a beat.
