# Bugs

One entry for each: how it showed, its cause, the fix and its cost, and the test.

| topic | open | partly mended | no fix is possible | mended |
|---|---|---|---|---|
| [Admission](admission/README.md) | 6 | 14 | 1 | 50 |
| [Call control](call-control/README.md) | 5 | 3 | 6 | 117 |
| [Congestion](congestion/README.md) | 7 | 9 | 0 | 12 |
| [`meshline connect`](connect/README.md) | 0 | 0 | 1 | 25 |
| [Directory](directory/README.md) | 0 | 0 | 0 | 136 |
| [Failover](failover/README.md) | 2 | 15 | 0 | 36 |
| [Floating](floating/README.md) | 2 | 1 | 0 | 25 |
| [Mailbox](mailbox/README.md) | 0 | 4 | 4 | 127 |
| [Packet age](packet-age/README.md) | 5 | 4 | 8 | 38 |
| [Pages](pages/README.md) | 3 | 6 | 6 | 147 |
| [Records](records/README.md) | 1 | 1 | 1 | 81 |
| [Security](security/README.md) | 0 | 0 | 9 | 42 |
| [Tests](tests/README.md) | 6 | 4 | 1 | 28 |
| [TURN](turn/README.md) | 1 | 10 | 4 | 56 |
| [WebRTC](webrtc/README.md) | 5 | 13 | 8 | 59 |

Below is every bug that is not wholly mended. A title tells how the bug was found, and its entry says what is left of it.
[Some finds have no open entry](../experiments/open-finds-without-an-entry.md).
[The known issues](../../docs/known-issues.md) are the short list for users,
and [the limits](../../docs/limits.md) have what no design can mend.

## Admission

- [A call that had to give way after a failure lost its audio too](admission/bug-a-call-that-gave-way-was-silent.md)
- [Draining a site moves its calls into full sites, where they and others lose their video](admission/bug-a-drain-moved-calls-into-full-sites.md)
- [A gateway takes more transit than it has time for](admission/bug-a-gateway-takes-more-transit-than-it-has-time-for.md)
- [A lossy site leader can overfill a link, and harm a call that it does not carry](admission/bug-a-lossy-leader-overfills-a-link.md)
- [A relay that was losing packets admitted calls](admission/bug-a-lossy-relay-admitted-calls.md)
- [A WebRTC party that came back to its call was admitted to a full link](admission/bug-a-returning-party-had-no-grant.md)
- [The collapse is a core that slows, and not the fault](admission/bug-a-slow-core-spoils-most-calls.md)
- [A relay that has slowed spares its own calls in under half of its neighbour's outages](admission/bug-a-slowed-neighbours-own-calls-often-suffer.md)
- [A leader that can send only probes stops new calls wherever its site's votes are needed](admission/bug-a-starved-leader-stops-new-calls.md)
- [A call that is admitted as a fault begins is degraded by it](admission/bug-admitted-as-a-fault-begins.md)
- [A relay admitted a call between two spells of overload](admission/bug-admitted-between-two-overloads.md)
- [A relay that lacked time for its calls on TCP did not know it](admission/bug-an-overload-on-tcp-was-not-seen.md)
- [Callers fled from a stall to a site that was too small for them](admission/bug-callers-fled-a-stall-to-a-small-site.md)
- [Calls that go home after a fault can find no room there](admission/bug-calls-return-to-a-full-relay.md)
- [Callers from another site kept a ledger overbooked after the fault](admission/bug-guests-overbook-a-site.md)
- [Media that keeps to the documents is over its reservation](admission/bug-media-within-its-rate-is-over-its-reservation.md)
- [Relays had no processor time for a dead sibling's calls](admission/bug-no-time-for-a-dead-siblings-calls.md)
- [A call that a fault had displaced did not get its video back](admission/bug-no-way-home.md)
- [Refused calls made admitted calls unusable](admission/bug-refused-calls-spoil-admitted-ones.md)
- [A lane with twice its work still keeps too few calls usable](admission/bug-twice-the-work-still-spoils-too-many-calls.md)
- [What the sweeps still find against the fourth promise](admission/bug-what-still-degrades-admitted-calls.md)

## Call control

- [A backlog behind a stuck reader drains more slowly](call-control/bug-a-backlog-drains-more-slowly.md)
- [With the default window, a backlog delays a call's end by over 40 s](call-control/bug-a-backlog-in-the-default-window-delays-the-end.md)
- [After a hang-up, each message of a backlog waited for a needless fetch](call-control/bug-a-fetch-between-every-two-writes.md)
- [A hang-up waits for a mailbox that is cut off](call-control/bug-a-hang-up-waits-for-a-mailbox-that-is-cut-off.md)
- [A party that restarts is not heard until its disk has synced](call-control/bug-a-restart-waits-for-the-disk.md)
- [A ringing party that restarts after its token's expiry is refused](call-control/bug-a-ringing-party-that-restarts-is-refused.md)
- [While the cell is down, messages stop after a cut or one slow receipt](call-control/bug-messages-stop-after-a-cut-while-the-cell-is-down.md)
- [Slow writes went to ever farther proxies](call-control/bug-slow-writes-went-to-ever-farther-proxies.md)

## Congestion

- [A congested link that has room stops media for up to 2.7 s](congestion/bug-a-congested-link-with-room-stops-media.md)
- [A fall in a link's MTU was taken for congestion](congestion/bug-a-fall-in-mtu-was-taken-for-congestion.md)
- [A halved link spoils all its calls when its edges are full](congestion/bug-a-halved-link-spoiled-all-its-calls.md)
- [Video stops when a last mile narrows behind a deep queue](congestion/bug-a-last-mile-narrows.md)
- [One long message on a thin uplink stops audio, and may never arrive](congestion/bug-a-long-message-stops-audio.md)
- [After a link grew longer, its gateways held up media that would have been in time](congestion/bug-a-longer-link-held-up-fresh-media.md)
- [Callers away from home keep a narrow link's queue full](congestion/bug-away-behind-a-narrow-link.md)
- [Behind a deep queue, audio stopped for as long as the link was narrow](congestion/bug-deep-queue.md)
- [One gateway's loss collapsed the estimate of a whole link](congestion/bug-estimate-collapses.md)
- [A crash overfills full links whose hosts stall](congestion/bug-full-links-on-late-hosts.md)
- [Late hosts still kept each other late](congestion/bug-late-hosts-kept-each-other-late.md)
- [More than the excess leaves a congested link](congestion/bug-more-than-the-excess-leaves.md)
- [Video waits over a second for the news of a slower link](congestion/bug-news-too-slow-for-video.md)
- [A failover's replayed audio holds up the video of other calls](congestion/bug-replayed-audio-held-up-video.md)
- [A link that is slow and lossy is taken for a narrow one](congestion/bug-slow-and-lossy-taken-for-narrow.md)
- [Video that got through was stopped for another call's burst](congestion/bug-video-that-got-through-was-stopped.md)

## Failover

- [The loss of a big edge degrades its siblings' own calls](failover/bug-a-big-edge-fails.md)
- [A caller went back to the lossy edge that it had left](failover/bug-a-caller-went-back-to-a-lossy-edge.md)
- [When a full hub goes dark, the library's video often freezes, and once for a second](failover/bug-a-dark-hubs-library-video-is-seen.md)
- [A dark site costs 1.4 s if the fallback site is far, and a relay there has just restarted](failover/bug-a-far-fallback-that-has-restarted.md)
- [At the peak, nearly all callers of a site that goes dark hear a gap](failover/bug-a-full-sites-outage-is-heard.md)
- [Media can stop when a busy site's only relay loses half, and its links are thin](failover/bug-a-lone-lossy-relay-behind-thin-links.md)
- [Video stops while a site's only relay loses half of its packets](failover/bug-a-lone-relay-loses-half.md)
- [A call whose issuer was removed is lost after an absence, or a restart of the fleet](failover/bug-a-removed-issuers-call-is-lost.md)
- [A short stall of both its relays moved a caller onto a full link](failover/bug-a-stall-of-two-relays-moves-a-caller.md)
- [A caller whose edge and standby are cut off together hears nothing](failover/bug-an-edge-and-its-standby-are-cut-off-together.md)
- [One relay that grows slow silences calls for good](failover/bug-calls-go-back-to-a-slow-relay.md)
- [Calls stay silent when parts of two sites are cut off together](failover/bug-calls-stay-silent-in-a-cut-across-sites.md)
- [A site's last small relay degraded its own calls](failover/bug-the-last-small-relay.md)
- [A call of two sites stays silent if the party that is to move can not](failover/bug-the-party-that-was-to-move-could-not.md)
- [The tickets of a call that had hung up took its bandwidth back](failover/bug-tickets-outlive-a-hang-up.md)
- [A site's two relays lose each other: both serve each WebRTC party, and calls over a long link lose half their audio](failover/bug-two-siblings-apart-both-serve-each-party.md)
- [An edge's word that a rate was lowered cut the video of honest calls](failover/bug-word-of-a-lowered-rate-cut-honest-calls.md)

## Floating

- [Changing one relay's lanes ends bare ICE calls that had moved safely](floating/bug-a-change-of-lanes-ended-bare-calls.md)
- [With a hook that takes over a second, a cut between siblings loses allocations](floating/bug-a-cut-with-a-slow-hook-loses-allocations.md)
- [A TURN call that is under 2 s old loses more when its address moves](floating/bug-a-young-turn-call-loses-more-in-a-move.md)

## Mailbox

- [A cell that has had two nodes down waits for all three](mailbox/bug-a-cell-waits-for-all-three.md)
- [After a power cut, new calls were not acknowledged until an operator came](mailbox/bug-a-power-cut-needed-an-operator.md)
- [Removing a dead proxy while one store is down takes the cell down for 5 s or more](mailbox/bug-a-revocation-cost-a-cell-its-quorum.md)
- [`--after-theft` lists a proxy again, and the stores go on refusing it](mailbox/bug-an-undone-removal-leaves-a-proxy-revoked.md)
- [Mail that had been collected was kept for a day](mailbox/bug-collected-mail-was-kept-for-a-day.md)

## Packet age

- [A clock that was kept right by steps overstated ages again and again](packet-age/bug-a-clock-kept-by-steps-overstated-ages.md)
- [A lost echo cost a data channel timely packets](packet-age/bug-a-lost-echo-cost-timely-data.md)
- [A stream whose timestamps stepped far back was silent for a second](packet-age/bug-a-step-back-silenced-a-stream.md)
- [A wall clock that is a little wrong can silence a long link](packet-age/bug-a-wrong-clock-silences-a-long-link.md)
- [By ICE on TCP, media is lost until a backlog is seen to end](packet-age/bug-ice-on-tcp-needs-to-see-a-backlog-end.md)
- [A path that is only just in time carries nothing](packet-age/bug-silent-on-a-path-just-in-time.md)
- [A TURN client fell silent when its ICE agent stopped answering](packet-age/bug-silent-once-ice-stopped-answering.md)
- [By ICE, an admitted call of sparse senders is silent on long last miles](packet-age/bug-sparse-senders-are-silent-on-long-last-miles.md)
- [A few timely packets are lost after faults on both ways of a last mile](packet-age/bug-timely-packets-are-lost-after-two-faults.md)
- [Video at 1 or 2 frames a second loses its B-frames, by TURN without ICE](packet-age/bug-very-slow-video-loses-its-b-frames.md)
- [Video whose timestamps lagged was dropped for good](packet-age/bug-video-that-lagged-fell-silent.md)

## Pages

- [A frozen tab is not heard](pages/bug-a-frozen-tab-is-not-heard.md)
- [After its token had expired, a page that was away for 25 s never had audio again](pages/bug-a-page-that-was-away-after-its-expiry.md)
- [A restart on a new network sometimes costs a second or two more](pages/bug-a-restart-on-a-new-network-sometimes-costs-a-second-more.md)
- [A TURN call in Firefox does not outlive an outage of 30 s](pages/bug-a-turn-call-in-firefox-did-not-outlive-an-outage.md)
- [A TURN call between Chromium and Firefox can stay silent after a failover](pages/bug-crossed-restarts-leave-a-turn-call-silent.md)
- [A page whose DTLS handshake failed had no audio for the rest of its call](pages/bug-page-whose-handshake-fails.md)
- [The next user of a browser was handed the last user's message](pages/bug-the-next-user-of-a-browser-got-the-mail.md)
- [`failOverTurn` can put its spare on the call's own server](pages/bug-the-spare-shares-its-calls-server.md)
- [`failOverTurn` can't leave a failed server once its credential has expired](pages/bug-turn-failover-needs-a-valid-credential.md)

## Records

- [A cut link can be blamed on a WebRTC party's last mile](records/bug-a-cut-link-can-be-blamed-on-a-last-mile.md)
- [Some stock clients' records disagree with the judge](records/bug-stock-clients-records-disagree-with-the-judge.md)

## Security

- [A stranger's flood degrades admitted calls](security/bug-a-flood-fills-a-link.md)
- [A stolen relay denies service for as long as it is listed](security/bug-a-stolen-relay-denies-service.md)

## Tests

- [A test's count of copied bytes grows with the machine's load](tests/bug-a-count-of-copied-bytes-grows-with-load.md)
- [A history at light loss has one mark too many](tests/bug-a-history-at-light-loss-has-one-mark-too-many.md)
- [A test of a paused store raced another store's verdict](tests/bug-a-test-of-a-paused-store-raced-another-verdict.md)
- [Pinned worlds broke promises while their tests passed](tests/bug-pinned-worlds-break-promises.md)
- [The long run of real stacks has not passed](tests/bug-the-long-run-of-stacks-fails.md)
- [Two tests failed on an overloaded machine](tests/bug-two-tests-failed-on-an-overloaded-machine.md)
- [Two tests of stores counted on a cold start's first election](tests/bug-two-tests-of-stores-counted-on-the-first-election.md)
- [Two pinned worlds broke when parties began to write to the mailbox](tests/bug-two-worlds-that-a-change-of-timing-broke.md)
- [Pinned worlds flipped when edges stopped sending halves of records](tests/bug-worlds-that-fewer-signals-flipped.md)
- [Two pinned worlds broke when notes and records grew](tests/bug-worlds-that-longer-notes-flipped.md)
- [Five pinned worlds broke when relays and callers began to send more signals](tests/bug-worlds-that-more-signals-flipped.md)

## TURN

- [A TURN call that moves to another site's server overbooks that site](turn/bug-a-call-that-changes-site-overbooks-it.md)
- [A relay with several lanes refuses TURN calls for which it has room](turn/bug-a-lanes-share-refused-turn-calls.md)
- [A short pause of its relay stops a TURN client's video over TCP](turn/bug-a-pause-stops-video-over-tcp.md)
- [An ICE restart at a full sibling never connects if its checks back off](turn/bug-a-restart-whose-checks-back-off-never-connects.md)
- [A TURN server overfills its relay, since the edge believes that its clients can move](turn/bug-a-server-overfilled-its-relay.md)
- [A slow clock silenced a TURN client](turn/bug-a-slow-clock-silenced-a-turn-client.md)
- [A stall of a TURN client's uplink silences its downlink too](turn/bug-a-stalled-uplink-silences-a-turn-downlink.md)
- [A surge of refused TURN clients spoiled admitted calls](turn/bug-a-surge-of-refused-clients-spoiled-calls.md)
- [A party lost seconds when its edge was also its TURN server](turn/bug-an-edge-that-is-also-the-turn-server.md)
- [A lane with twice its work lost nearly all its TURN packets](turn/bug-an-overloaded-lane-lost-nearly-all-its-turn-packets.md)
- [Short pauses silence a TURN client without ICE](turn/bug-short-pauses-silence-a-turn-client.md)

## WebRTC

- [A bridge that passes on another call's stream is silenced until its next check](webrtc/bug-a-bridged-stream-is-taken-for-a-newcomers.md)
- [A browser stayed away from home although its video had stopped](webrtc/bug-a-browser-stayed-away-without-video.md)
- [A WebRTC call swings between two edges](webrtc/bug-a-call-swings-between-two-edges.md)
- [A WebRTC credential that is yet to be used dies with its fleet secret](webrtc/bug-a-credential-dies-with-its-secret.md)
- [A party whose address is in doubt can wait for its next check](webrtc/bug-a-doubted-party-waits-for-its-check.md)
- [A party without checks was dropped](webrtc/bug-a-party-without-checks-was-dropped.md)
- [A queue towards a WebRTC party silences what it sends](webrtc/bug-a-queue-towards-a-party-silences-what-it-sends.md)
- [A rival that had lost the election had the last word](webrtc/bug-a-rival-that-lost-had-the-last-word.md)
- [After any second offer, Chromium has no standby](webrtc/bug-a-second-offer-costs-chromium-its-standby.md)
- [A browser's standby knew only its old address](webrtc/bug-a-standby-knew-only-the-old-address.md)
- [A stream that goes on in another call is taken for a newcomer's](webrtc/bug-a-transferred-stream-is-taken-for-a-newcomers.md)
- [A WebRTC refusal renewed itself for ever between the candidates](webrtc/bug-a-webrtc-refusal-renewed-itself.md)
- [A WebRTC call that has outlasted its credential dies if all its candidates restart at once](webrtc/bug-an-old-webrtc-call-dies-with-all-its-candidates.md)
- [Relays drop packets that a WebRTC party's last mile had left in time](webrtc/bug-relays-add-to-a-last-miles-loss.md)
- [WebRTC callers stay for 2 to 8 s at a site that hears no other site](webrtc/bug-webrtc-callers-stayed-at-a-deaf-site.md)
- [A WebRTC party whose only relay failed went slowly to a distant site, or to the wrong one](webrtc/bug-webrtc-distant-fallback-site.md)
- [WebRTC video overfills a small relay](webrtc/bug-webrtc-fills-a-small-relay.md)
- [Two rarer ways in which a stock client is without media for a second](webrtc/bug-webrtc-gaps-that-are-left.md)
- [A WebRTC sender that overfills its own uplink loses its video](webrtc/bug-webrtc-overfills-its-own-uplink.md)
- [A bare browser runs out of candidates](webrtc/bug-webrtc-runs-out-of-candidates.md)
- [The edge's own shaping spoiled WebRTC video](webrtc/bug-webrtc-shaper-spoils-video.md)

<!-- Written by scripts/journal_index.py. -->
