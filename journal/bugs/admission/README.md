# Bugs: Admission

## Open

- [Draining a site moves its calls into full sites, where they and others lose their video](bug-a-drain-moved-calls-into-full-sites.md)
- [A gateway takes more transit than it has time for](bug-a-gateway-takes-more-transit-than-it-has-time-for.md)
- [A lossy site leader can overfill a link, and harm a call that it does not carry](bug-a-lossy-leader-overfills-a-link.md)
- [A relay that has slowed spares its own calls in under half of its neighbour's outages](bug-a-slowed-neighbours-own-calls-often-suffer.md)
- [A lane with twice its work still keeps too few calls usable](bug-twice-the-work-still-spoils-too-many-calls.md)
- [What the sweeps still find against the fourth promise](bug-what-still-degrades-admitted-calls.md)

## Partly mended

- [A call that had to give way after a failure lost its audio too](bug-a-call-that-gave-way-was-silent.md)
- [A relay that was losing packets admitted calls](bug-a-lossy-relay-admitted-calls.md)
- [A WebRTC party that came back to its call was admitted to a full link](bug-a-returning-party-had-no-grant.md)
- [The collapse is a core that slows, and not the fault](bug-a-slow-core-spoils-most-calls.md)
- [A leader that can send only probes stops new calls wherever its site's votes are needed](bug-a-starved-leader-stops-new-calls.md)
- [A relay admitted a call between two spells of overload](bug-admitted-between-two-overloads.md)
- [A relay that lacked time for its calls on TCP did not know it](bug-an-overload-on-tcp-was-not-seen.md)
- [Callers fled from a stall to a site that was too small for them](bug-callers-fled-a-stall-to-a-small-site.md)
- [Calls that go home after a fault can find no room there](bug-calls-return-to-a-full-relay.md)
- [Callers from another site kept a ledger overbooked after the fault](bug-guests-overbook-a-site.md)
- [Media that keeps to the documents is over its reservation](bug-media-within-its-rate-is-over-its-reservation.md)
- [Relays had no processor time for a dead sibling's calls](bug-no-time-for-a-dead-siblings-calls.md)
- [A call that a fault had displaced did not get its video back](bug-no-way-home.md)
- [Refused calls made admitted calls unusable](bug-refused-calls-spoil-admitted-ones.md)

## No fix is possible

- [A call that is admitted as a fault begins is degraded by it](bug-admitted-as-a-fault-begins.md)

## Mended

- [A browser that went home was denied the link that it held itself](bug-a-browser-was-in-its-own-way-home.md)
- [A claim on the way home could keep its own call out](bug-a-claim-kept-its-own-call-out.md)
- [An edge that was cut off holds the bandwidth of calls that have moved or ended](bug-a-cut-off-edge-keeps-its-reservations.md)
- [A relay that is cut off admits WebRTC calls that the full fleet has just refused, and earlier calls pay for it](bug-a-cut-off-relay-admitted-refused-calls.md)
- [New calls at a site that has lost the other relays are refused for `capacity`](bug-a-cut-off-site-refuses-for-capacity.md)
- [A drained relay counted as room](bug-a-drained-relay-counted-as-room.md)
- [A fallback site admits calls to a link that is full from their home](bug-a-fallback-site-admits-to-a-full-link.md)
- [A link that flaps stops new calls on its site's other links](bug-a-flapping-link-stops-new-calls.md)
- [A joint increase goes to one party only](bug-a-joint-increase-goes-to-one-party.md)
- [A kept ticket could be renewed, and then used on a full link](bug-a-kept-ticket-is-renewed.md)
- [A light fleet gathered its input for too long](bug-a-light-fleet-gathered-too-long.md)
- [A user's name within the stated limit was refused](bug-a-name-within-the-limit-was-refused.md)
- [A leader that knows only some reservations lets a full link be overbooked](bug-a-partial-list-overbooks-a-link.md)
- [A plan counted on dead links and drained sites](bug-a-plan-counted-on-dead-links.md)
- [A site leader recorded a refresh twice, over a later one](bug-a-refresh-was-recorded-twice.md)
- [A renewal took another call's secret](bug-a-renewal-took-any-secret.md)
- [A rollback, or a crash during an upgrade, overbooks a full link](bug-a-rollback-overbooked-a-link.md)
- [A rush of browsers silenced the calls that were up](bug-a-rush-of-browsers-silenced-calls.md)
- [A rush on TCP makes a site refuse nearly everything](bug-a-rush-on-tcp-made-a-site-refuse.md)
- [A rush of callers made a relay drop its calls in transit](bug-a-rush-suspended-calls-in-transit.md)
- [Calls that had given way were silent until the leader's next round](bug-a-second-round-of-preemption-came-late.md)
- [A leader that does not answer is never routed round](bug-a-silent-leader-is-not-routed-round.md)
- [A slow stand-in and the returned leader both lead, and overbook a link](bug-a-slow-stand-in-overbooked-a-link.md)
- [A stale ticket started a call that its token could not](bug-a-stale-ticket-started-a-call.md)
- [A caller that missed its admission was sent away by a drain](bug-admitted-and-sent-away.md)
- [Calls were admitted, and then every packet was dropped as late](bug-admitted-into-silence.md)
- [A call is admitted though its way back is known to be too slow](bug-admitted-though-the-way-back-is-too-slow.md)
- [An idle relay on a busy host refuses calls](bug-an-idle-relay-on-a-busy-host-refuses-calls.md)
- [An increase is refused because the other direction is full](bug-an-increase-is-refused-for-the-other-direction.md)
- [An overloaded lane suspends admitted calls to answer new ones](bug-an-overloaded-lane-answers-new-calls.md)
- [A leader that nobody had heard granted a full link](bug-an-unheard-leader-granted-a-full-link.md)
- [In an upgrade, a leader that stands aside leaves its site with none](bug-an-upgrade-left-a-site-without-a-leader.md)
- [The bandwidth of a backup in use was lent again](bug-backups-lent-twice.md)
- [A ledger stayed overbooked with backups that nobody revoked](bug-backups-that-nobody-revoked.md)
- [A leader that had been cut off spread false link state](bug-cut-off-leader-spreads-false-link-state.md)
- [A WebRTC party's former edges carried its media as if it were reserved](bug-former-edges-carried-unreserved-media.md)
- [A call that had given way got its rank back at its next edge](bug-giving-way-was-forgotten.md)
- [A call lost its video when it went home](bug-going-home-without-a-reservation.md)
- [Idle lanes keep bandwidth that a dead sibling's calls need](bug-idle-lanes-keep-bandwidth.md)
- [Ledgers held more than the running calls, 40 s after a link had flapped](bug-ledgers-hold-too-much-after-flaps.md)
- [With very long names of sites, parties are never told of their admission](bug-long-names-hide-an-admission.md)
- [New calls fail where several gateways have lost a link](bug-new-calls-fail-where-gateways-have-lost-a-link.md)
- [One stall suspends a quarter of the calls](bug-one-stall-suspended-a-quarter-of-the-calls.md)
- [Calls that join with their cameras off overfill a lane](bug-quiet-calls-overfill-a-lane.md)
- [Requests that came together were all refused](bug-requests-together-all-refused.md)
- [A call without a reservation stayed on a path that was too slow](bug-stranded-on-a-slow-path.md)
- [Up to twice as many calls were admitted as fit](bug-too-many-admitted.md)
- [Two faults of one leader held up new calls](bug-two-faults-of-a-leader-held-up-calls.md)
- [In a site of more than four relays, two leaders admit calls to a full link](bug-two-leaders-of-a-large-site-overbook.md)
- [A call that had been denied its bandwidth sent full video again](bug-video-resumed-without-a-grant.md)

<!-- Written by scripts/journal_index.py. -->
