# One clock filter

**The problem.** Nine mechanisms guessed at a queue that might hide in a hop's clock offset, and all took it to be 100 ms deep: two detectors of queue-free
intervals on each hop, a third at the receiver, three kinds of doubt, a bit of trust on each frame, a floor for callers away from home, and a rule at admission.
A phone's buffer is 500 ms to 2 s. And because the offset was the midpoint of a round trip, a full uplink made what came *down* seem old.

**The idea.** Keep bounds, and not a midpoint. A datagram arrives after it was sent, so the way in bounds the offset from above and the way out from below.
The most that an age can be depends on the lower bound alone, which no queue can make wrong. The best bound so far stays good, less drift, so one type that keeps
it serves each hop and the two callers alike ([how it works](../../../docs/design/trunk.md#clocks)).

## The assumption that is kept

Those bounds are a whole round trip apart, so a path of 200 ms would seem to take 400. To be heard on a path of 395 ms, nearly all of each round trip must be taken
for distance. No measurement can tell a constant queue from distance, so something has to be assumed:

> A round trip that was steady for 300 ms had no queue in it, and was equally long both ways. The path has not since grown shorter unseen.

It fails for a queue that was there whenever any session measured the path, and that for 300 ms varied by under 3 ms and lost under 2% of our datagrams.
Ages are then too low by half of that queue: at most 30 ms on a last mile, since a longer round trip is never believed there, and 400 on a link, which relays
remember from the day that it was first used. It also fails by half of any difference between the two ways of an empty path.

| option | why, or why not |
|---|---|
| assume nothing | silences every path over 200 ms |
| the speed of light between the sites | a proof, but routes are a third longer or more, and sites need not have positions. Not built |
| assume nothing of last miles only | costs both access legs, 20 to 50 ms, on every call: the pinned paths of 364 to 395 ms would fall silent. It is what a jittery last mile now gets |
| believe a *share* of the round trip, by how steady it was | built first. A lucky window behind a wandering queue then made ages 3 ms too low, and more behind a deeper one |
| **believe all of it once it was steady, and else none** | chosen. A link that always has 15 ms of jitter or more may never be believed, and then seems twice as long |

## The error travels with the packet

With the earliest time alone, an edge whose new session began behind a full downlink would drop everything that came up, although the far caller knows better.
So each parcel has an estimate and an error. The error took five unused bits of the parcel's length, and frames lost their bit of trust, so no byte was added.
The error is coarse, and its rounding goes into the estimate: the earliest time stays exact to 64 µs on every hop.

## Wrong guesses

We compared each delivered packet's true age with the age that its receiver found, which shows an error long before a packet is late.

- That round trips within 3 ms of each other could be taken for the same path. When a caller's network changed, a quick way out from the old one was credited with
  half of the new one's round trip: 83 of 1,500 worlds with last miles had an age too low, by up to 2.5 ms or more. Now every fall in the round trip is put down to one way, which needs no threshold.
- That a window could use any acknowledgement that came during it. One for a datagram sent before the path grew slow proved a round trip that never existed, and hid 50 ms.
- That an idle link would prove itself in time. At one probe a second it takes 12 s, so new links probe faster until they have.
- That the receiver could keep its best offset unless the hops contradicted it by 4 ms, which is what their rounding may hide. On overloaded one-core relays, seven of 3.2 million
  packets were delivered at up to 403 ms. Other calls over the same relays stopped at 397, so the error lay in single calls' offsets, where one packet that seemed too young would stay.
  Now any contradiction drops the offset. **We did not find what made such a packet**: the simulator shows no age too low under stalls.
