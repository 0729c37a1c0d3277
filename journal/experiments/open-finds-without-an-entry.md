# Open finds that have no entry of their own

Most open bugs have [an entry](../bugs/README.md). These were found in a trial, and are told only here or in the entry of that trial.
[The known issues](../../docs/known-issues.md) have the ones that a user is likely to meet.

## Scope and scale

- **A large fleet [may never become ready](a-thousand-relays-on-one-machine.md#the-cause)** if all its traffic shares one queue that is seconds long.
- **No [run of thousands of real relays](../../docs/test/scale.md#on-separate-machines) has kept every promise.** Where a site's relays share a host that is nearly full, calls have gaps of seconds. There a cut [took twice as long](the-fleet-on-hosts-that-fit.md#still-open). A policer stops some video for 0.25 s.
- **At peak load,** an edge's crash [degrades some WebRTC video](../../docs/test/performance.md#failures-at-peak-load). A site's restart, a lone relay's stall, or a crash on AF_XDP [can be heard](../decisions/admission/own-calls-before-guests.md#what-is-left).
- **In a full site with floating addresses,** a crash [left TURN calls silent for up to 6 s in 2 runs of 10](../decisions/clients/floating-addresses-at-the-peak.md#afterwards-still-a-miss): once half of those that it hit, and once about three. Their hosts stalled, and with stalls the simulator does the same on 3 seeds of 100. Such a site admits 59 to 85% of the calls that it does by ICE without them.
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

## What is left of bugs that count as mended

The index of bugs leaves these out, since their main case is mended.

- While the mailbox is down, [bursts wait](../bugs/call-control/bug-repeats-around-a-hang-up.md).
- Messages wait [after a slow receipt](../bugs/call-control/bug-messages-stop-after-a-cut-while-the-cell-is-down.md) with a window of 1 while the cell is down, and [for some seconds](../bugs/call-control/bug-a-suspended-calls-messages-wait.md) in a deep overload.
- **A flipped bit in a database's index** [puts the cell in doubt](../bugs/mailbox/bug-a-flipped-bit-overruled-two-sound-logs.md) if a second disk is bad too. No mail is lost.
- **With etcd 3.4.23,** each comparison of a large cell [holds up its writes](../bugs/mailbox/bug-comparisons-stalled-a-large-cell.md) for seconds.
- **A store that needs a snapshot** [stays out](../bugs/mailbox/bug-a-snapshot-spread-damage.md) while both other databases are damaged.
- While the mailbox is down, [a page that woke waits](../bugs/pages/bug-a-tab-that-woke-repeated-a-message.md).
- If most listed relays are stopped, a WebRTC credential that is old, or not from the minting service, can [name only those](../bugs/failover/bug-a-credential-names-only-stopped-relays.md), and its call fails.
- The minter [may name a relay that serves no TURN](../bugs/turn/bug-the-minter-named-relays-without-turn.md), if that runs 0.2.0 or its admin port is out of reach.
- A credential is void once [all its relays have left or changed keys](../bugs/failover/bug-a-call-does-not-learn-a-new-key.md), or, for WebRTC, [its fleet secret has gone](../bugs/webrtc/bug-a-credential-dies-with-its-secret.md). No fix is possible.
- Through TURN without ICE, video alone [with long runs of B-frames](../bugs/packet-age/bug-slow-video-with-long-groups-is-dropped.md) loses frames if the runs vary in length. Use ICE, or fewer B-frames.
- Through TURN, in a client's own format, [the second round of a cycle of repeats is lost](../bugs/turn/bug-repeats-that-alternated-were-dropped.md). Number your packets.
- **A party** [can't leave a site that is cut off](../bugs/failover/bug-the-party-that-was-to-move-could-not.md), or [restarts on a slow disk](../bugs/call-control/bug-a-restart-waits-for-the-disk.md). Two of its processes [share the media](../bugs/call-control/bug-two-incarnations-fight-over-the-media.md) while their cell is down.
- **Messages** [stop audio for 0.6 s at 128 kbit/s](../bugs/congestion/bug-a-long-message-stops-audio.md). They are slow on a thinner link, and stop audio on a thin downlink. [Jitter slows them](../bugs/call-control/bug-jitter-slowed-long-messages.md).
- A call ends with [its TURN server](../bugs/turn/bug-turn-call-dies-with-its-server.md), or once its candidates [have been down](../bugs/webrtc/bug-webrtc-runs-out-of-candidates.md), are [replaced](../bugs/pages/bug-replacing-hosts-ends-their-calls.md), [restart after its expiry without their disks, or reboot with clocks two minutes ahead](../bugs/webrtc/bug-an-old-webrtc-call-dies-with-all-its-candidates.md), or are [lost at a second offer](../bugs/webrtc/bug-a-second-offer-costs-chromium-its-standby.md).
- A party waits seconds for its next check if its stream is [transferred](../bugs/webrtc/bug-a-transferred-stream-is-taken-for-a-newcomers.md), [bridged](../bugs/webrtc/bug-a-bridged-stream-is-taken-for-a-newcomers.md) or [shared](../bugs/webrtc/bug-two-calls-with-one-ssrc-were-crossed.md), or its address is [doubted](../bugs/webrtc/bug-a-doubted-party-waits-for-its-check.md) or [new](../bugs/webrtc/bug-a-standby-knew-only-the-old-address.md).
- By ICE on IPv6, [packets over the path's MTU](../bugs/webrtc/bug-packets-over-the-mtu-were-lost.md) are lost.
- A TURN call's video after 15 s off, or its audio after a minute, [can be refused](../bugs/turn/bug-a-turn-call-asks-anew-for-what-it-released.md) on a full link.
- By ICE, if the edge dies while a sender's timestamps are paused, [the gap is up to 0.5 s](../bugs/webrtc/bug-audio-after-a-pause-was-taken-for-repeats.md).
- **By an overbooked link:** after [a new leader misses refreshes](../bugs/admission/bug-a-partial-list-overbooks-a-link.md), [a WebRTC party returns](../bugs/admission/bug-a-returning-party-had-no-grant.md), [callers flee a stall to a small site](../bugs/admission/bug-callers-fled-a-stall-to-a-small-site.md), or [a lone relay loses packets](../bugs/admission/bug-guests-overbook-a-site.md).
- **By old tickets:** [lapsed ones](../bugs/admission/bug-a-call-that-gave-way-was-silent.md), [a stepped clock](../bugs/packet-age/bug-a-stepped-clock-makes-tickets-lapse.md), [a lost change of rate](../bugs/failover/bug-word-of-a-lowered-rate-cut-honest-calls.md), or [a call that has hung up](../bugs/failover/bug-tickets-outlive-a-hang-up.md).
