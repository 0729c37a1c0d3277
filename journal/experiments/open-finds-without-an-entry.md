# Open finds that have no entry of their own

Most open bugs have [an entry](../bugs/README.md). These were found in a trial, and are told only here or in the entry of that trial.
[The known issues](../../docs/known-issues.md) have the ones that a user is likely to meet.

## Scope and scale

- **A large fleet [may never become ready](a-thousand-relays-on-one-machine.md#the-cause)** if all its traffic shares one queue that is seconds long.
- **No [run of thousands of real relays](../../docs/test/scale.md#on-separate-machines) has kept every promise.** Where a site's relays share a host that is nearly full, calls have gaps of seconds. There a cut [took twice as long](the-fleet-on-hosts-that-fit.md#still-open). A policer stops some video for 0.25 s.
- **At peak load,** an edge's crash [degrades some WebRTC video](../../docs/test/performance.md#failures-at-peak-load). A site's restart, a lone relay's stall, or a crash on AF_XDP [can be heard](../decisions/admission/own-calls-before-guests.md#what-is-left).
- **In a full site with floating addresses,** a crash [left TURN calls silent for up to 6 s in 2 runs of 10](../decisions/clients/floating-addresses-at-the-peak.md#afterwards-still-a-miss): once half of those that it hit, and once about three. Their hosts stalled, and with stalls the simulator does the same on 3 seeds of 100. Such a site admits 59 to 85% of the calls that it does by ICE without them.
- A lane with twice the work that it can do delivered an eighth of its TURN packets, in two runs on a shared machine. It sheds calls only after the TURN server has read them.
- When [a relay of 40,000 calls dies](../../docs/test/performance.md#a-relay-of-40000-calls-dies) in transit, up to a third of them hear a gap, in a test whose edges are nearly full. Video has stopped for over 2 s. Siblings that lack the time for an edge's takeover [suspend calls](../decisions/admission/catching-up-after-a-takeover.md#what-each-part-gains), which can break the first promise. A stall of 100 ms can start the same takeover.
- **A halved link under busy edges.** For a moment the edges need up to twice the processor time. With 10,000 calls a tenth of the legs moved more than once. In [runs with 20,000 calls or more](a-herd-on-real-processes.md) the test machine did not have that, and calls went to and fro with gaps of seconds. `meshline bench big herd` shows it.
- It carries two-party calls, and only their packets and messages: no codecs or mixing. A conference needs an SFU with [a sidecar](../../docs/use/sidecar.md).
- A stock WebRTC client loses the packets that it sends to a dead edge, and an edge can [only predict](../decisions/clients/a-packets-age-for-a-stock-client.md) the age of its packets.
- On a [last mile](../history/paths-and-hops-in-full.md#the-last-mile) that often carries under 100 kbit/s, a call without video loses 3 to 4 points more than plain UDP would, and on the worst trace 11.
- Callers hear the loss of a whole site if the next site or the other party is far: for up to half a second with the library, and a second with WebRTC. A WebRTC call loses about six packets each way even if it is near. Video stutters when a link of over about 130 ms there and back is cut in one direction only, unless it is [copied](../../docs/design/routing.md#video-on-a-long-link).
- With its faults, a world of twenty sites [sends 1.81 bytes between sites for each of payload](../decisions/failover/video-on-a-link-too-long-for-repair.md), where the aim is 1.7. Copies of video are nearly all of the excess.
- Congestion is handled roughly when calls are few. Where 8 calls of 40 had to leave a link, from 8 to 21 did.
- The mailbox is slow to heal across an ocean: a node that had lost its disk was out for 29 to 81 s. After an overload, a cell is slow for [about 10 s more](../decisions/mailbox/fewer-and-fuller-batches.md#overload).
- Links admit 72 to 92% of the load that could fit and still survive any single failure ([how much](../decisions/admission/how-much-is-admitted.md)).

## The mailbox's stores

- **A full cell's compactions** [can hold up its writes](../decisions/mailbox/storing-less.md#compaction), and in a surge turn new calls away.

## Web pages

- A TURN user in unchanged pion [can't use a call's credential](floating-addresses-and-join-as-a-user.md#the-finds): it needs the step that it does by ICE. With floating addresses, `joinServer` of `6a4c57e6` gets no candidate for UDP unless its token has `pages`.

## The directory and the operator's procedures

- A fleet that [loses most of its voters at once](../../docs/operate/directory.md#voters) admits no new calls.

## Recovery

- **Three relays of a site** that died together, soon after a cut of three others, once [silenced a WebRTC call for 2.3 s](large-sites-under-faults.md#again-after-later-changes). It was not traced.
- **Behind a satellite,** a party [loses its edge](../decisions/clients/a-longer-deadline-for-slow-last-miles.md#figures).

## Recovery for WebRTC and TURN

- Nothing notices an heir whose [firewall drops its sibling's floating address](../decisions/operations/floating-addresses-on-a-host.md#fitness). The calls that it takes over end.
- A TURN user name that [states no video](../../docs/use/turn.md#setting-up) is admitted as audio, so on a full link its call can connect and get no video. A refused call's `iceConnectionState`, unlike its `connectionState`, is `connected` until its checks fail.
- With TURN callers, [a third of sweep worlds](what-the-turn-sweep-still-finds.md) break a promise, most often the first. Half of those have no relay that fails, and not all are traced.
- About one TURN call in a thousand, at a site of one relay, [stays at its user's second site](turn-at-peak-load.md#afterwards), and stops for 6 s if the link between the two is cut.

## Admission

- **For lack of CPU time:** after [two edges fail](../bugs/failover/bug-a-big-edge-fails.md), with [an unequal share of one's callers](../bugs/admission/bug-no-time-for-a-dead-siblings-calls.md), or [after a lull](../bugs/admission/bug-admitted-between-two-overloads.md). A full site has time for [only some of a dark neighbour's video or WebRTC calls](../history/takeovers-in-full.md#who-else-may-come), and one that has slowed [often harms its own calls](../bugs/admission/bug-a-slowed-neighbours-own-calls-often-suffer.md) as it takes them. A starved lane [keeps few WebRTC calls](../decisions/admission/the-first-moments-of-an-overload.md#what-is-left).
- **For reasons not all traced:** in [one sweep world in 45 to 140](../bugs/admission/bug-what-still-degrades-admitted-calls.md), [one in eleven with WebRTC](what-the-sweeps-still-find.md), and pinned worlds: [two](../bugs/tests/bug-worlds-that-longer-notes-flipped.md), [four](../bugs/tests/bug-worlds-that-more-signals-flipped.md) and [three](../bugs/tests/bug-worlds-that-fewer-signals-flipped.md).

## What is reported

- A TURN call has a record for each pair of addresses that it used, and none if both clients use one server.

## The checks

- The simulator's lanes do not let input gather, as real ones do. With that modelled, [a takeover by starved siblings took 1,020 ms, where its test allows 1,000](../decisions/speed/a-longer-beat-under-load.md#what-the-simulator-found).
- AF_XDP [has run only over veth](../decisions/speed/af-xdp.md#what-is-left).
- [Some tests are still looser](tests-that-gave-way-before-0-2-0.md) than they were.
- [The check from outside](../../tests/outside/README.md#the-verdicts) fails 10 stories of 137, four of them for limits above.
