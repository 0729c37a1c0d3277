# One load figure for each relay

**The problem.** Four mechanisms each had their own idea of a full relay: [levelling](small-relays.md) by reservations and by 94% of the measured rate,
a report to neighbours at 50% and 80%, [processor time](refusing-for-want-of-processor-time.md) with a signal of its own, and
[five overrides](admitted-calls-come-first.md) at the site's leader. A sibling with no processor time left could still be sent callers, since balancing knew only of bandwidth.

And a relay that had more than it could carry only dropped video. Once the judge counted whole frames, that showed: gaps of up to a second
on a relay short of processor time, and unusable calls that no fault had hit on one short of bandwidth.

## The rule

A relay's load is the greatest of three shares: bandwidth reserved for its callers, bandwidth in use, and the processor time that it would need after a sibling's death.
One signal carries it. At 1 the relay takes no new call, is sent no sibling's callers, and counts against the links that it serves.
The leader keeps three set-up priorities, as in RSVP-TE. That took 122 lines and 11 constants out.

It is a simplification, and was not expected to gain. With the throttling below, on 1,500 fresh seeds of the first sweep (from 700,000):

| | seeds failed | usable, of calls hit | refused |
|---|---|---|---|
| before | 10 | 85.62% | 12,290 |
| after | 10 | 85.56% | 12,225 |

`herd`, `surge`, `steady` and `control-chaos` admitted the same calls, all usable, with the same longest gaps.

## When it is over 1 all the same

Two siblings can die, and calls that flee are never refused. The edge then *throttles* some calls: it tells both parties to send the minimum rate,
whose frames are one packet each and have the priority of audio. For bandwidth these are the callers that came last from other edges, and each gets its rate back as soon as it fits.
For processor time they are chosen by hash, and their legs are woken at once. An [earlier try](a-relay-that-falls-behind.md) had waited for each leg's review, and gained nothing.

In `sim/tests/starved`, an edge of three dies and each relay has 7% of a core. Seeds 1 to 3:

| | longest gap, ms | video delivered | audio usable |
|---|---|---|---|
| dropping video by hash, as before | 927 to 1,003 | 84 to 87% | 100% |
| telling senders, and dropping what they had already sent | 322 to 431 | 87 to 89% | 52 to 100% |
| the same, acting on the wait that is forecast for 250 ms later | 316 to 328 | 87 to 89% | 99 to 100% |
| the forecast, and carrying what they had already sent | 138 to 143 | 87 to 89% | 52 to 100% |
| telling and dropping, while handshakes wait | 306 to 313 | 93 to 95% | 100% |
| **telling and carrying, while handshakes wait** | **138 to 143** | **94 to 95%** | **100%** |
| that, with the forecast | 138 to 143 | 93 to 95% | 100% |

Dropping a packet that has been read saves little, and makes a gap as long as the queue. Putting off handshakes saves more: callers that have just lost an edge
all dial a new standby, which no media waits for. At 6% of a core, where no call was usable, 69%, 0% and 72% now are.

The change disturbed `through-the-lossy-relay`, which turned out to break recovery on 40 of 200 other seeds. A receiver asked for the minimum only after three bad
windows in a row, and resends arrive in clumps that made one look good. It now judges the run as a whole, and 27 fail: a gain that may still be chance.

## Wrong guesses

- That the queue went on growing because the controller was too gentle. The forecast left the gaps where they were, and is not in the code.
- That a caller which has been asked to move need not be throttled. Callers that were sent to a relay that had just returned stayed for seconds, and their full rates came back on a full edge.
- That a new call could be throttled like one that has fled. Its edge is often overbooked for 100 ms, until it has moved, and it then began with a small picture though nothing had failed.
- That it would be enough to throttle once the relay is *measured* to be full. That is too late for its other calls: `two-relays-of-three-down` and three sweep seeds failed again.

## What is left

- A throttled call counts as unusable, since its video is withheld. It has sound and a small picture.
- Video in transit through an overloaded relay is still dropped, until its receiver asks for the minimum.
- Bandwidth is throttled by reservations, not by what is measured, so parity on a lossy link can still fill a relay.
