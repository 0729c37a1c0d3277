# Journal

One file for each decision: the problem, the options with their figures, the choice, and what we got wrong on the way.
The figures are those of the day, and are not measured again. [The README](../README.md#results) leads to the current ones.

## Read these first

1. [A detour, or audio on both paths](a-detour-or-audio-on-both-paths.md): why failover is local repair
2. [What a false alarm costs](what-a-false-alarm-costs.md): how quickly a failure can be declared
3. [Resend, parity, or both](resend-parity-or-both.md): loss recovery on one hop
4. [One estimator and one scheduler](one-estimator-and-one-scheduler.md): congestion control
5. [One clock filter](one-clock-filter.md): a packet's age, without synchronised clocks
6. [One steward for each site](one-steward-for-each-site.md): who grants reservations
7. [Moving without a stampede](moving-without-a-stampede.md): rerouting many calls without oscillation
8. [Directly first, or always through the store?](direct-first-or-always-store.md): call control, exactly once
9. [A lane count for each relay](a-lane-count-for-each-relay.md): using many cores
10. [Each mechanism, switched off](each-mechanism-switched-off.md): what each one is worth

## Old words

The entries keep the words and file names of their day, and some describe mechanisms that have since been removed.

| in the journal | now |
|---|---|
| steward; its office | site leader; its term |
| row; edition | link-state advertisement (LSA); sequence number |
| room; books; tariff | capacity or bandwidth; reservation table; bandwidth model |
| ask; claim; holdings | reservation request; refresh; local reservations |
| guest; host (at an edge) | client session; call leg |
| mate; refuge; lodging; meeting place | sibling; fallback site; remote access; rendezvous point |
| escort; lot | start-up copies; hash bucket |
| strain; overwork | CPU load; CPU overload |
| frame (between relays); parcel; born; due | packet; payload; sent at; deadline |
| gate (of a link); line; spare; trickle | shaper or scheduler; queue; best effort; minimum video rate |
| door; lobby; knock; ration | handshake responder; accept queue; hello; rate limit |
| dating; life | clock offset; incarnation |
| letter; line; shelf; office (of a cell) | message fragment; message stream; sequence range; store proxy |
| stage; siege; throng; crowd; diary | emulation; attack tests; fluid model; load generator; party record |
| thrift; single file; a link's rest | removed; [congestion](../docs/congestion.md) describes what there is now |

## All entries

**Failing over**
- [A detour, or audio on both paths](a-detour-or-audio-on-both-paths.md)
- [Braiding long hops](braiding-long-hops.md)
- [Short hops against stretch](short-hops-against-stretch.md)
- [Bytes between sites](bytes-between-sites.md)
- [Detection time against false alarms](detection-time-against-false-alarms.md)
- [What a false alarm costs](what-a-false-alarm-costs.md)
- [Hubs, hot regions and dark sites](hubs-and-dark-sites.md)
- [When a caller changes edge](when-a-caller-changes-edge.md)
- [A witness for the edge](a-witness-for-the-edge.md)
- [Audio first on the last mile](audio-first-on-the-last-mile.md)
- [A last mile that stops](a-last-mile-that-stops.md)
- [Short headers](short-headers.md)

**One hop**
- [Resend, parity, or both](resend-parity-or-both.md)
- [Parity against bursts](parity-against-bursts.md)
- [Parity after a stall](parity-after-a-stall.md)
- [One estimator and one scheduler](one-estimator-and-one-scheduler.md)
- [Telling congestion from loss](telling-congestion-from-loss.md)
- [One clock filter](one-clock-filter.md), which replaced the mechanisms of the next three
- [Clocks behind a queue](clocks-behind-a-queue.md)
- [Dating from end to end](dating-from-end-to-end.md)
- [Paths that are only just in time](paths-that-are-only-just-in-time.md)

**Capacity and admission**
- [One steward for each site](one-steward-for-each-site.md)
- [Moving without a stampede](moving-without-a-stampede.md)
- [Pacing onto a link](pacing-onto-a-link.md)
- [Single file on a narrow link](single-file-on-a-narrow-link.md)
- [When the only link overflows](when-the-only-link-overflows.md)
- [Admitted calls come first](admitted-calls-come-first.md)
- [Calls admitted into a failure](calls-admitted-into-a-failure.md)
- [How much is admitted](how-much-is-admitted.md)
- [Relays with room for only a few calls](small-relays.md)
- [Room for callers away from home](room-for-callers-away-from-home.md)
- [Refuges that are too far](refuges-that-are-too-far.md)

**Call control**
- [Control messages: directly first, or always through the store?](direct-first-or-always-store.md)
- [Hanging up without losing an acknowledged message](hanging-up-without-losing-messages.md)
- [Lives without state, and disks that lie](lives-without-state-and-disks-that-lie.md)
- [Printing a message exactly once](printing-a-message-exactly-once.md)
- [The gate before etcd](the-gate-before-etcd.md)
- [Which etcd, and whether the gate must still write its log](which-etcd.md)
- [Copying the log between gates](copying-the-log-between-gates.md)
- [Keys, leases and compaction](keys-leases-and-compaction.md)

**Keys and attackers**
- [Media keys across restarts](media-keys-across-restarts.md)
- [Changing keys under calls](changing-keys-under-calls.md)
- [What one token can take](what-one-token-can-take.md)
- [A flood of hellos](a-flood-of-hellos.md)

**Speed**
- [The baseline](the-baseline.md)
- [Two runs of the benchmark](two-runs-of-the-benchmark.md)
- [Lanes instead of shared state](lanes-instead-of-shared-state.md)
- [A lane count for each relay](a-lane-count-for-each-relay.md)
- [Letting input gather](letting-input-gather.md)
- [What a packet costs](what-a-packet-costs.md)
- [Looking for work that need not be done](looking-for-work-that-need-not-be-done.md)
- [Waiting for memory](waiting-for-memory.md)
- [Huge pages and stalls](huge-pages-and-stalls.md)
- [Stalls and storms](stalls-and-storms.md)
- [A relay that falls behind](a-relay-that-falls-behind.md)
- [Why the big relay's death was not survived](why-the-big-relay-was-not-survived.md)
- [Refusing for want of processor time](refusing-for-want-of-processor-time.md)
- [One load figure for each relay](one-load-figure.md)

**Clients and operators**
- [TURN on the overlay](turn-on-the-overlay.md)
- [The edge as the far end of ICE](the-edge-as-the-far-end-of-ice.md)
- [A page that keeps its own call](a-page-that-keeps-its-own-call.md)
- [What one user could deny to all](what-one-user-could-deny-to-all.md)
- [A dashboard for 8,400 relays](a-dashboard-for-8400-relays.md)

**Finding out whether it works**
- [Records that are cheap to write and hard to fool](records-and-the-checker.md)
- [Emulating the network outside the relays](emulating-the-network.md)
- [Emulating real queues and last miles](emulating-real-queues-and-last-miles.md)
- [Simulating on many cores, with the same result on any number](simulating-on-many-cores.md)
- [Earlier runs in the lab](earlier-runs-in-the-lab.md)
- [What the sweep found](what-the-sweep-found.md)
- [The first sweep under the stricter judge](the-sweep-under-the-stricter-judge.md)
- [What breaks the first promise in the sweeps](what-breaks-the-first-promise-in-the-sweeps.md)
- [Two findings in the ledgers, and a refusal](two-findings-in-the-ledgers.md)
- [Three million calls in the simulator](three-million-calls-in-the-simulator.md)
- [What only the full size showed](what-the-planet-found.md)
- [What modelled calls pay](what-modelled-calls-pay.md)
- [Load from hosts that do not confer](load-from-hosts-that-do-not-confer.md)
- [Runs on separate machines](runs-on-separate-machines.md)
- [Checking from outside, on many machines](checking-from-outside-on-many-machines.md)
- [What the check from outside found](what-the-outside-check-found.md)
- [Rates, not classes](rates-not-classes.md)
- [Each mechanism, switched off](each-mechanism-switched-off.md)
- [A stricter judge, and the baseline](a-stricter-judge.md)
- [Narrow paths, and one dead route among many](narrow-paths-and-dead-routes.md)
- [Reaching a relay: two families, TCP, and the nearest site](reaching-a-relay.md)
- [Messages that can grow](messages-that-can-grow.md)
- [A record of each call](call-records.md)
- [A packet's age, for a client that can't tell it](a-packets-age-for-a-stock-client.md)
- [TURN without a caller](turn-without-a-caller.md)
- [Spreading the directory](spreading-the-directory.md)
- [A thousand relays](a-thousand-relays.md)
- [Leads that were not followed](leads-that-were-not-followed.md)

## Bugs

One entry for each: how it showed, its cause, the fix and its cost, and the test.

**Open**
- [A backlog behind a stuck reader drains more slowly](bug-a-backlog-drains-more-slowly.md)
- [The loss of a big edge degrades its siblings' own calls](bug-a-big-edge-fails.md)
- [A bridge that passes on another call's stream is silenced until its next check](bug-a-bridged-stream-is-taken-for-a-newcomers.md)
- [A cell that is far beyond its quota hands out no mail](bug-a-cell-far-beyond-its-quota-hands-out-no-mail.md)
- [A denial is blamed on its user's last mile](bug-a-denial-was-blamed-on-a-last-mile.md)
- [A drain logs a WebRTC call whose parties are both away for a moment](bug-a-drain-logs-calls-that-go-on.md)
- [A fallback site admits calls to a link that is full from their home](bug-a-fallback-site-admits-to-a-full-link.md)
- [A fixed SSRC lets anyone guess a party's stream, and take its leg once it has left](bug-a-fixed-ssrc-lets-a-stranger-guess-a-stream.md)
- [A home that is paused again and again stalls new calls at its fallback site](bug-a-flapping-home-stalls-new-calls.md)
- [Video stops when a last mile narrows behind a deep queue](bug-a-last-mile-narrows.md)
- [Media can stop when a busy site's only relay loses half, and its links are thin](bug-a-lone-lossy-relay-behind-thin-links.md)
- [A long line is taken for another writer, and comes again](bug-a-long-line-is-taken-for-another-writer.md)
- [Adding a site makes relays that have just started unready](bug-a-new-site-makes-young-relays-unready.md)
- [A call whose party dials again from another home site can have no record](bug-a-redial-from-another-home-has-no-record.md)
- [A party that restarts is not heard until its disk has synced](bug-a-restart-waits-for-the-disk.md)
- [With one file, a second run calls the other party's denial a hang-up](bug-a-second-run-forgets-a-denial.md)
- [A receiver that is run again after its end can hide an acknowledgement](bug-a-second-run-hides-an-acknowledgement.md)
- [A split site loses its leases if most voters are at sites that it has no link to](bug-a-split-site-in-a-ring-loses-its-leases.md)
- [A message once stayed unacknowledged after a mailbox of one file had gone back](bug-a-stall-after-one-file-went-back.md)
- [A stall of a TURN client's uplink silences its downlink too](bug-a-stalled-uplink-silences-a-turn-downlink.md)
- [A standby renews a page's voucher after its call has ended](bug-a-standby-renews-a-voucher-after-the-call.md)
- [A leader that can send only probes stops new calls wherever its site's votes are needed](bug-a-starved-leader-stops-new-calls.md)
- [A store that once could not start keeps a cell with one garbled disk down](bug-a-store-that-once-could-not-start-keeps-a-cell-down.md)
- [A superseded process leaves its successor deaf for 2.3 s](bug-a-superseded-process-deafens-its-successor.md)
- [`publish --wait --to TUNNEL` fails in a fleet with `--open-admin`](bug-a-wait-through-a-tunnel-has-no-token.md)
- [A process that joined while its cell was down supersedes a later one](bug-an-earlier-process-supersedes-a-later-one.md)
- [After a new publisher's key, a relay without seeds that loses its state does not start](bug-an-empty-relay-after-a-new-publisher.md)
- [An old folder asks a relay that has moved at its old address](bug-an-old-folder-asks-a-moved-relay-at-its-old-address.md)
- [A WebRTC call that has outlasted its credential dies if all its candidates restart at once](bug-an-old-webrtc-call-dies-with-all-its-candidates.md)
- [Callers away from home keep a narrow link's queue full](bug-away-behind-a-narrow-link.md)
- [In one full world, a call that begins as an edge dies is slowed by the failover](bug-call-begins-as-an-edge-dies-in-a-full-world.md)
- [A crash overfills full links whose hosts stall](bug-full-links-on-late-hosts.md)
- [More than the excess leaves a congested link](bug-more-than-the-excess-leaves.md)
- [Video waits over a second for the news of a slower link](bug-news-too-slow-for-video.md)
- [One slow disk stops the mail of a cell whose other two stores are healthy](bug-one-slow-disk-stops-a-cell.md)
- [Pages whose issuer was removed do not outlive a restart of the fleet](bug-pages-without-their-issuer-die-with-the-fleet.md)
- [Video frames that are sent out of order can come late after a stall](bug-reordered-frames-come-late-after-a-stall.md)
- [A failover's replayed audio holds up the video of other calls](bug-replayed-audio-held-up-video.md)
- [Short pauses silence a TURN client without ICE](bug-short-pauses-silence-a-turn-client.md)
- [Slow clocks that are set right still hide a loss, if they differed or were very slow](bug-steps-of-unequal-clocks-are-not-followed.md)
- [The check for rotated secrets can refuse right ones, and slows joins](bug-the-check-of-secrets-is-in-the-way.md)
- [Two usable disks are set aside for a host that can't start](bug-two-disks-give-way-to-one-that-can-not-start.md)
- [Two pages whose listeners answer can stop each other's messages](bug-two-pages-that-answer-stop-each-other.md)
- [Two small faults of `status`](bug-two-small-faults-of-the-status.md)
- [Two rarer ways in which a stock client is without media for a second](bug-webrtc-gaps-that-are-left.md)
- [After a loss of disks, two incarnations can't be put in order](bug-what-a-loss-of-disks-leaves-in-doubt.md)
- [What the sweeps still find against the fourth promise](bug-what-still-degrades-admitted-calls.md)
- [What the check from outside still breaks, beyond the other known issues](bug-what-the-outside-check-still-breaks.md)
- [Two pinned worlds broke when notes and records grew](bug-worlds-that-longer-notes-flipped.md)
- [Five pinned worlds broke when relays and callers began to send more signals](bug-worlds-that-more-signals-flipped.md)

**Partly mended**
- [Another writer hid that `connect`'s reader had died with a line unread](bug-a-blocked-writer-hid-a-readers-death.md)
- [A browser stayed away from home although its video had stopped](bug-a-browser-stayed-away-without-video.md)
- [A call that had to give way after a failure lost its audio too](bug-a-call-that-gave-way-was-silent.md)
- [A caller went back to the lossy edge that it had left](bug-a-caller-went-back-to-a-lossy-edge.md)
- [One relay in a crash loop stops new calls, even between other sites](bug-a-crash-loop-stops-new-calls.md)
- [A TURN call that outlived a long cut was logged as short and usable](bug-a-cut-turn-call-was-logged-as-usable.md)
- [A denied WebRTC party returned on another credential of its leg](bug-a-denied-party-returned-on-another-credential.md)
- [A party whose address is in doubt can wait for its next check](bug-a-doubted-party-waits-for-its-check.md)
- [A fall in a link's MTU was taken for congestion](bug-a-fall-in-mtu-was-taken-for-congestion.md)
- [After a hang-up, each message of a backlog waited for a needless fetch](bug-a-fetch-between-every-two-writes.md)
- [One flipped bit overruled two sound logs, beside a store that had been off for long](bug-a-flipped-bit-overruled-two-sound-logs.md)
- [A full mailbox hides a hang-up](bug-a-full-mailbox-hides-a-hang-up.md)
- [A host was given secrets that had been rotated](bug-a-join-gave-out-rotated-secrets.md)
- [A kill during a write to a file repeated a message](bug-a-kill-in-a-write-repeated-a-message.md)
- [A live backup makes sound stores report a loss](bug-a-live-backup-passes-for-a-restore.md)
- [Video stops while a site's only relay loses half of its packets](bug-a-lone-relay-loses-half.md)
- [One long message on a thin uplink stops audio, and may never arrive](bug-a-long-message-stops-audio.md)
- [After a link grew longer, its gateways held up media that would have been in time](bug-a-longer-link-held-up-fresh-media.md)
- [A relay that was losing packets admitted calls](bug-a-lossy-relay-admitted-calls.md)
- [A new trunk corrected its clock for a route that had ended](bug-a-new-trunk-took-over-an-old-route.md)
- [Two WebRTC calls were crossed when a NAT gave one party the other's port](bug-a-newcomer-followed-another-calls-media.md)
- [A page with old storage sent its messages again to a new tab](bug-a-page-resent-to-a-new-tab.md)
- [After its token had expired, a page that was away for 25 s never had audio again](bug-a-page-that-was-away-after-its-expiry.md)
- [With one file, the other page was not told of a denial](bug-a-page-was-not-told-of-a-denial.md)
- [A short pause of its relay stops a TURN client's video over TCP](bug-a-pause-stops-video-over-tcp.md)
- [A recorded loss is forgotten after clocks were wrong](bug-a-recorded-loss-is-forgotten.md)
- [One recorded check took a WebRTC party's media away, and let junk into its call](bug-a-replayed-check-takes-the-media.md)
- [WebRTC calls that ended just before their edge's restart were never logged](bug-a-restart-lost-ended-webrtc-calls.md)
- [A party's restart wiped a cut from its call's record](bug-a-restart-wiped-a-cut-from-the-record.md)
- [A WebRTC party that came back to its call was admitted to a full link](bug-a-returning-party-had-no-grant.md)
- [After any second offer, Chromium has no standby](bug-a-second-offer-costs-chromium-its-standby.md)
- [A shared output, or a named pipe, could repeat the last message](bug-a-shared-output-repeats-a-message.md)
- [A short stall of both its relays moved a caller onto a full link](bug-a-stall-of-two-relays-moves-a-caller.md)
- [A browser's standby knew only its old address](bug-a-standby-knew-only-the-old-address.md)
- [A stream whose timestamps stepped far back was silent for a second](bug-a-step-back-silenced-a-stream.md)
- [A stolen relay can pass an old packet off as new](bug-a-stolen-relay-hides-a-packets-age.md)
- [Calls that a stolen relay began outlived its removal](bug-a-thiefs-calls-outlive-its-removal.md)
- [A backend whose clock was ahead hid a store's loss](bug-a-token-from-the-future-hid-a-loss.md)
- [A stream that goes on in another call is taken for a newcomer's](bug-a-transferred-stream-is-taken-for-a-newcomers.md)
- [A TURN client's address was sent its call after another client had it](bug-a-turn-address-was-sent-anothers-call.md)
- [A TURN call in Firefox does not outlive an outage of 30 s](bug-a-turn-call-in-firefox-did-not-outlive-an-outage.md)
- [A WebRTC refusal renewed itself for ever between the candidates](bug-a-webrtc-refusal-renewed-itself.md)
- [A store of the last version reports a loss that did not happen](bug-an-earlier-host-reports-a-false-loss.md)
- [One word of an expired token ended a call for both pages](bug-an-expired-token-ended-a-pages-call.md)
- [A message of an old tab was acknowledged after those of a later one](bug-an-old-tab-followed-a-later-one.md)
- [A packet that was overtaken on a stock client's uplink was taken for new](bug-an-overtaken-packet-was-taken-for-new.md)
- [A WebRTC party is sent packets twice as its edge changes](bug-an-uplinks-copies-pass-a-change-of-edge.md)
- [A standby took any stream for proof of its party](bug-any-stream-proves-a-party.md)
- [Acknowledged messages came again when both parties lost their state](bug-both-parties-lose-their-receipts.md)
- [Call records counted calls twice, and called some usable that were not](bug-call-records.md)
- [One relay that grows slow silences calls for good](bug-calls-go-back-to-a-slow-relay.md)
- [Calls that go home after a fault can find no room there](bug-calls-return-to-a-full-relay.md)
- [Behind a deep queue, audio stopped for as long as the link was narrow](bug-deep-queue.md)
- [One gateway's loss collapsed the estimate of a whole link](bug-estimate-collapses.md)
- [Callers from another site kept a ledger overbooked after the fault](bug-guests-overbook-a-site.md)
- [The library dropped large packets that its edge would have carried](bug-key-frames-of-large-packets-were-dropped.md)
- [Packets were late after a wrong step that followed many right ones](bug-late-after-many-right-steps.md)
- [What waited in a stock client's uplink was delivered late](bug-late-from-a-queued-uplink.md)
- [Late hosts still kept each other late](bug-late-hosts-kept-each-other-late.md)
- [Packets were delivered late over a last mile or a link that is slower one way](bug-late-on-an-uneven-last-mile.md)
- [Mail that a backup brought back reached a page after later messages](bug-mail-that-a-backup-brought-back-to-a-page.md)
- [Relays had no processor time for a dead sibling's calls](bug-no-time-for-a-dead-siblings-calls.md)
- [A call that a fault had displaced did not get its video back](bug-no-way-home.md)
- [One damaged copy made the former library's mail pass for another call's](bug-one-damaged-copy-passed-for-another-calls-mail.md)
- [With one file, messages that were already fetched were dropped](bug-one-file-skipped-an-earlier-stream.md)
- [A page whose DTLS handshake failed had no audio for the rest of its call](bug-page-whose-handshake-fails.md)
- [Messages between two versions of the library are acknowledged and lost](bug-parties-of-two-versions.md)
- [Pinned worlds broke promises while their tests passed](bug-pinned-worlds-break-promises.md)
- [`publish` counted the old hosts of relays that it moved](bug-publish-counted-the-old-hosts-of-moved-relays.md)
- [`publish` refused lanes that the relays already ran](bug-publish-refused-to-undo-lanes.md)
- [Messages come again where their receipts can't be recorded](bug-receipts-that-can-not-be-recorded.md)
- [A rolling restart loses call records, and a party that joins again shortens one](bug-records-are-lost-or-shortened.md)
- [Records blamed the overlay for a party that was offline](bug-records-blamed-the-overlay-for-an-absence.md)
- [Refused calls made admitted calls unusable](bug-refused-calls-spoil-admitted-ones.md)
- [A reused address got another call's packets](bug-reused-address.md)
- [A message can be acknowledged after its receiver has ended settled](bug-settled-is-not-final.md)
- [A TURN client fell silent when its ICE agent stopped answering](bug-silent-once-ice-stopped-answering.md)
- [A link that is slow and lossy is taken for a narrow one](bug-slow-and-lossy-taken-for-narrow.md)
- [Slow writes went to ever farther proxies](bug-slow-writes-went-to-ever-farther-proxies.md)
- [A relay that got only small datagrams kept its lease, and missed a denial](bug-small-datagrams-kept-a-lease.md)
- [A site's last small relay degraded its own calls](bug-the-last-small-relay.md)
- [A call of two sites stays silent if the party that is to move can not](bug-the-party-that-was-to-move-could-not.md)
- [The tickets of a call that had hung up took its bandwidth back](bug-tickets-outlive-a-hang-up.md)
- [Video whose timestamps lagged was dropped for good](bug-video-that-lagged-fell-silent.md)
- [A WebRTC party whose only relay failed went slowly to a distant site, or to the wrong one](bug-webrtc-distant-fallback-site.md)
- [WebRTC video overfills a small relay](bug-webrtc-fills-a-small-relay.md)
- [The edge's own shaping spoiled WebRTC video](bug-webrtc-shaper-spoils-video.md)
- [An edge's word that a rate was lowered cut the video of honest calls](bug-word-of-a-lowered-rate-cut-honest-calls.md)

**No fix is possible**
- [A cell that has had two nodes down waits for all three](bug-a-cell-waits-for-all-three.md)
- [A WebRTC credential that is yet to be used dies with its fleet secret](bug-a-credential-dies-with-its-secret.md)
- [A stranger's flood degrades admitted calls](bug-a-flood-fills-a-link.md)
- [A forged check sent a WebRTC party's packets into another call](bug-a-forged-check-takes-an-address.md)
- [A stolen relay denies service for as long as it is listed](bug-a-stolen-relay-denies-service.md)
- [A wall clock that is a little wrong can silence a long link](bug-a-wrong-clock-silences-a-long-link.md)
- [A call that is admitted as a fault begins is degraded by it](bug-admitted-as-a-fault-begins.md)
- [A packet that is held up after the last edge reaches a stock client late](bug-held-up-after-the-last-edge.md)
- [Mail for a party that never returns is not delivered](bug-mail-for-a-party-that-never-returns.md)
- [Mail that was only on disks that are gone](bug-mail-on-disks-that-are-gone.md)
- [A receiver without state can get one message again](bug-one-message-comes-again.md)
- [A path that is only just in time carries nothing](bug-silent-on-a-path-just-in-time.md)
- [Two pinned worlds broke when parties began to write to the mailbox](bug-two-worlds-that-a-change-of-timing-broke.md)
- [A WebRTC sender that overfills its own uplink loses its video](bug-webrtc-overfills-its-own-uplink.md)
- [A bare browser runs out of candidates](bug-webrtc-runs-out-of-candidates.md)

**Mended**
- [A relay that has not caught up gives backends its old directory](bug-a-backend-is-given-an-old-directory.md)
- [A party that resumed to a backlog was told `lost`](bug-a-backlog-ended-as-lost.md)
- [A receiver with a backlog never caught up](bug-a-backlog-fed-itself.md)
- [A backup that shares its primary's risk is kept for good](bug-a-backup-keeps-its-primarys-risk.md)
- [A backup of a draft made its change again](bug-a-backup-of-a-draft-made-its-change-again.md)
- [After a restore from `tar` backups of running stores, new acknowledged mail was lost](bug-a-backup-of-running-stores-lost-later-mail.md)
- [Calls are admitted with a backup through their primary's transit site](bug-a-backup-shares-its-primarys-site.md)
- [A sender took an earlier stream than the one it had asked for](bug-a-bid-for-a-stream-went-back.md)
- [A browser kept a place at home that it never took](bug-a-browser-keeps-a-place-it-never-takes.md)
- [A browser was not heard for 2 s after a move, or heard nothing](bug-a-browser-sent-to-its-former-edge.md)
- [A call ended while its reader was busy, and messages were lost or repeated](bug-a-busy-reader-was-left-behind.md)
- [A call could not move to a relay whose key had changed](bug-a-call-does-not-learn-a-new-key.md)
- [A caller went back and forth between a lossy edge and one that was too far](bug-a-caller-flapped-between-two-edges.md)
- [A call whose name had been used before was blocked, and still acknowledged](bug-a-calls-name-used-again.md)
- [After a long power cut, stored messages were skipped](bug-a-cell-in-doubt-skipped-stored-mail.md)
- [A new cell could be founded at the addresses of one in use](bug-a-cell-was-founded-on-another.md)
- [The runbook took a cell out while its mail was still due](bug-a-cell-was-retired-before-its-mail.md)
- [A cell whose lines had been taken out was published](bug-a-cell-without-lines-was-published.md)
- [At a fallback site, a change of rate cuts a call's video for good](bug-a-change-of-rate-away-from-home-loses-the-video.md)
- [A claim on the way home could keep its own call out](bug-a-claim-kept-its-own-call-out.md)
- [A clock that was kept right by steps overstated ages again and again](bug-a-clock-kept-by-steps-overstated-ages.md)
- [A clock that was put right was not believed](bug-a-clock-that-was-put-right-was-not-believed.md)
- [A restart while a party was closing logged its call twice](bug-a-closing-party-was-logged-again.md)
- [`deny` and `join` destroyed an edit that was saved while they ran](bug-a-command-destroyed-an-edit.md)
- [A comment was taken for the directory's record](bug-a-comment-was-taken-for-the-record.md)
- [A confirmed denial was lost, or undone by another operator](bug-a-confirmed-denial-was-lost.md)
- [A copy of a damaged store stays, and the sound store freezes](bug-a-copy-of-a-damaged-store-stays.md)
- [A crash amid the rewriting of a log made its disk pass for an empty one](bug-a-crash-amid-a-logs-rewriting-emptied-its-disk.md)
- [A relay in a crash loop let its minority keep their lease](bug-a-crash-loop-kept-a-minoritys-lease.md)
- [The example backends left a credential file readable by others](bug-a-credential-file-kept-its-mode.md)
- [An edge that was cut off holds the bandwidth of calls that have moved or ended](bug-a-cut-off-edge-keeps-its-reservations.md)
- [A site that is cut off keeps a party whose other party is at a site with one link](bug-a-cut-off-hub-kept-its-party.md)
- [`route` and the dashboard show a dead link as up, if the relay that they ask is cut off](bug-a-cut-off-relay-shows-dead-links-as-up.md)
- [New calls at a site that has lost the other relays are refused for `capacity`](bug-a-cut-off-site-refuses-for-capacity.md)
- [A damaged mailbox file crashed its relay at every start](bug-a-damaged-file-crashed-its-relay.md)
- [A key that was damaged under a running store hid a ledger](bug-a-damaged-key-under-a-running-store.md)
- [A damaged lease on the leader expired mail on all three nodes](bug-a-damaged-lease.md)
- [A damaged ledger is not replaced if its store sent a snapshot](bug-a-damaged-ledgers-store-sends-a-snapshot.md)
- [One flipped bit in a stamp's key freezes a store, unseen](bug-a-damaged-stamp-freezes-a-store.md)
- [A store whose etcd could not start took the last write with it](bug-a-damaged-stores-last-write-was-dropped.md)
- [A relay voted that a deleted directory was on its disk](bug-a-deleted-directory-passed-for-stored.md)
- [A denial just after a hang-up was told to neither party](bug-a-denial-after-a-hang-up-was-not-told.md)
- [Denying a user who has left locks her successor out of the call](bug-a-denial-locks-out-a-successor.md)
- [`deny` published edits that were not ready](bug-a-denial-published-edits.md)
- [The library reported the other party's denial as its hang-up](bug-a-denial-was-reported-as-a-hang-up.md)
- [A message was acknowledged for a denied page that had left](bug-a-denied-page-whose-last-record-was-missed.md)
- [A denied party attached again and again](bug-a-denied-party-attached-for-ever.md)
- [A denied user stayed in her call as her successor](bug-a-denied-user-passed-for-her-successor.md)
- [A denied WebRTC user stayed in her call, at a standby that had only heard of her address](bug-a-denied-user-stayed-at-a-standby.md)
- [A dialog that was open for a minute ended a healthy call](bug-a-dialog-ended-a-call.md)
- [In Firefox, a listener's dialog repeated one message and lost the next](bug-a-dialog-lost-a-message.md)
- [A disk from before a restore was deleted with the last copy of its mail](bug-a-disk-from-before-a-restore-was-deleted.md)
- [A disk of another store kept a cell down, and nothing said why](bug-a-disk-of-another-store-kept-a-cell-down.md)
- [A disk of unknown age passed for a fresh one](bug-a-disk-of-unknown-age-passed-for-fresh.md)
- [A diverged file passed once it had lost its `# replaces` line](bug-a-diverged-file-passed-without-its-line.md)
- [A denial failed beside a draft that moved relays](bug-a-draft-hid-relays-from-a-denial.md)
- [A relay that drains its TURN allocations is called ready](bug-a-draining-turn-relay-is-called-ready.md)
- [After a failed run, a new cell "was retired"](bug-a-failed-run-retired-a-new-cell.md)
- [A `--serial` that failed overruled later changes](bug-a-failed-serial-overruled-later-changes.md)
- [After a failed sync of its output, `connect` skipped the message](bug-a-failed-sync-of-the-output-skipped-a-message.md)
- [A state could be confirmed as saved after its write had failed](bug-a-failed-sync-was-told-to-another.md)
- [A caller falls back to a site that has no link to its measured home](bug-a-fallback-site-without-a-link-home.md)
- [A mailbox file that was first made on a full disk never worked](bug-a-file-made-on-a-full-disk.md)
- [A file that had filled its disk stayed full](bug-a-file-that-filled-its-disk-stayed-full.md)
- [What filled a store's file system took its reserve too](bug-a-filler-took-the-reserve-too.md)
- [A silence that lasts until the hang-up is blamed on the listener's last mile](bug-a-final-silence-is-blamed-on-the-last-mile.md)
- [A party that had joined without a record was taken for one that never had](bug-a-first-join-was-taken-for-no-join.md)
- [A link that flaps stops new calls on its site's other links](bug-a-flapping-link-stops-new-calls.md)
- [One flipped bit in one database made the cell report a loss](bug-a-flipped-index-passed-for-a-loss.md)
- [A flipped index overruled a sound disk, while the third store could not start](bug-a-flipped-index-won-beside-an-unfit-store.md)
- [A folder that was dated in the future passed for a backup](bug-a-folder-from-the-future-passed-for-a-backup.md)
- [A former state file was given up too early](bug-a-former-state-was-given-up-too-early.md)
- [A witness that could not be written hid a restore](bug-a-frozen-witness-hid-a-restore.md)
- [A cell beyond etcd's quota never came back from a long power cut](bug-a-full-cell-could-not-record-a-loss.md)
- [A full cell might never expire its mail](bug-a-full-cell-may-not-expire-mail.md)
- [A full cell that was restored answered no fetch](bug-a-full-cell-that-was-restored-answered-no-fetch.md)
- [Messages came again because a full cell took no record](bug-a-full-cell-took-no-record.md)
- [A page whose storage was nearly full was handed a message twice](bug-a-full-storage-repeated-a-message.md)
- [While the cell was down, a sender with a full window was never woken](bug-a-full-window-woke-nobody.md)
- [A denied party's goodbye waited behind another write](bug-a-goodbye-waited-behind-a-write.md)
- [A guest without a vote was tried after each second failure](bug-a-guest-without-a-vote-was-tried.md)
- [A call that was hung up ended as `lost`, and settled](bug-a-hang-up-ended-as-lost.md)
- [A page had a message acknowledged after the other had hung up and settled](bug-a-hang-up-on-a-piece-was-missed.md)
- [A page's hang-up overtook the messages before it](bug-a-hang-up-overtook-a-pages-messages.md)
- [A hang-up waited for a mailbox that was down](bug-a-hang-up-waited-for-the-mailbox.md)
- [A call that had been hung up was reported as denied](bug-a-hang-up-was-reported-as-a-denial.md)
- [A TURN client that had never met its peer reached the port's next owner](bug-a-hello-reached-a-ports-next-owner.md)
- [A gate went on hiding its log, and acknowledged mail was lost with only one disk gone](bug-a-hidden-log-passed-for-an-empty-disk.md)
- [A host was given another host's configuration](bug-a-host-got-anothers-configuration.md)
- [A host stood down though its sound disk had the only copy](bug-a-host-stood-down-with-the-only-copy.md)
- [One follower's hung disk stopped the whole cell](bug-a-hung-follower-stopped-its-cell.md)
- [A join made a site anew, without its position and links](bug-a-join-made-a-site-anew.md)
- [A join token that leaked later opened the fleet's secrets](bug-a-join-token-opens-recordings.md)
- [An unrelated join undid confirmed changes](bug-a-join-undid-confirmed-changes.md)
- [A join went by the operator's file, and not by the fleet's directory](bug-a-join-went-by-the-operators-file.md)
- [A joined host could not be moved in the list of hosts](bug-a-joined-host-could-not-be-moved.md)
- [The key of a joined host that an earlier version removed is listed again](bug-a-joined-hosts-removed-key-is-not-learnt.md)
- [A joint increase goes to one party only](bug-a-joint-increase-goes-to-one-party.md)
- [A jump of one store's clock deleted the cell's mail](bug-a-jump-of-one-clock-deleted-mail.md)
- [A kept ticket could be renewed, and then used on a full link](bug-a-kept-ticket-is-renewed.md)
- [A join that was killed left an empty key](bug-a-killed-join-left-an-empty-key.md)
- [A killed `meshline fleet` left an empty secret, and a store's new address stopped every run](bug-a-killed-run-left-an-empty-secret.md)
- [A killed `meshline fleet` lost a setting that was new on its line](bug-a-killed-run-lost-a-new-setting.md)
- [A lease that ran out for a moment stranded WebRTC parties](bug-a-lapsed-lease-stranded-webrtc-parties.md)
- [A large fleet noticed a cut later than `deny` allowed for](bug-a-large-fleet-noticed-a-cut-too-late.md)
- [A restarted sender's messages overtook its earlier ones](bug-a-later-stream-overtook.md)
- [A leader that loses only a link's gateways stops the far site's new calls](bug-a-leader-without-its-gateways-ends-leases.md)
- [A relay that was cut off just after its start had a lease without end](bug-a-lease-without-end.md)
- [A promise that was left over stopped every denial in a slow fleet](bug-a-leftover-promise-stopped-every-denial.md)
- [A kill repeated the first message in a file that had been emptied](bug-a-line-behind-a-hole-was-not-found.md)
- [A line that was put back after a join removed its relay](bug-a-line-put-back-after-a-join.md)
- [A line that was put back was told to delete its key](bug-a-line-that-was-put-back-was-told-to-delete-its-key.md)
- [A listener whose answer found no room held up a page's messages](bug-a-listener-without-room-held-up-messages.md)
- [A short stall of a site's only relay cost a call its video](bug-a-lone-relays-stall-cost-video.md)
- [Two who recorded a loss at once could leave the earlier time](bug-a-loss-could-be-backdated.md)
- [A loss that was dated in the future spoiled every call until then](bug-a-loss-was-dated-in-the-future.md)
- [Without its issuer, a call that was lost could not come back](bug-a-lost-call-was-taken-for-a-hang-up.md)
- [A device that was left behind hung up the call](bug-a-lost-device-hung-up-the-call.md)
- [A page that had been offline hung up a call that went on elsewhere](bug-a-lost-page-hung-up-a-live-call.md)
- [A lost page never ended while the other sent messages](bug-a-lost-page-never-ended.md)
- [A page that was lost gave a dropped message's number to a later one](bug-a-lost-page-reused-numbers.md)
- [A proxy's mark froze when a reload moved `directory`](bug-a-mark-froze-when-its-directory-moved.md)
- [A message inside a torn record could pass for the state](bug-a-message-passed-for-a-record.md)
- [With `failOverTurn`, a short mute costs a call its video on a busy link](bug-a-mute-costs-a-turn-call-its-video.md)
- [Video stays at the minimum for as long as its sender is muted](bug-a-mute-holds-the-circuit-breaker.md)
- [A named pipe repeated a message after its reader's death](bug-a-named-pipe-repeated-a-message.md)
- [A new cell got the address that a store's name once had](bug-a-new-cell-got-a-names-old-address.md)
- [A cell that was never published was taken for retired](bug-a-new-cell-was-taken-for-retired.md)
- [A WebRTC party that came back with a credential for more video never got it](bug-a-new-credential-got-no-more-video.md)
- [A WebRTC party's media is delivered up to 2 s late when its uplink stalls or slows](bug-a-new-edge-takes-a-queue-for-fresh.md)
- [A new proxy forgot its cell's limits](bug-a-new-proxy-forgot-its-cells-limits.md)
- [A reload of `rules.realm` ends allocations whose credentials have expired](bug-a-new-realm-ends-an-allocation.md)
- [A new tab can name the wrong party as having hung up](bug-a-new-tab-names-the-wrong-party.md)
- [A new tab stuck at a record that had expired](bug-a-new-tab-stuck-at-an-expired-record.md)
- [A page was told `acked` for a message that was on no disk](bug-a-page-acknowledged-a-message-that-was-gone.md)
- [An upgraded web app does not collect the mail of its earlier pages](bug-a-page-can-not-read-its-former-mail.md)
- [A page flooded a thin line](bug-a-page-flooded-a-thin-line.md)
- [With one proxy dead, a page gave up its last messages](bug-a-page-kept-asking-a-dead-proxy.md)
- [After a long power cut, a new tab was handed every message again](bug-a-page-kept-no-records-in-a-cell-in-doubt.md)
- [A web page opened no socket once its issuer was removed](bug-a-page-loses-its-sockets-with-its-issuer.md)
- [A page gave a receipt for a message whose listener threw](bug-a-page-lost-a-message-whose-listener-threw.md)
- [A page ran out of records for its receipts](bug-a-page-ran-out-of-records.md)
- [The messages of many loads of a page came again](bug-a-page-repeated-the-messages-of-many-loads.md)
- [A page repeated messages that a reload had carried over](bug-a-page-repeated-what-a-reload-carried-over.md)
- [A page's `send` altered anything but a string](bug-a-page-sent-what-was-no-string.md)
- [A page stayed on a relay that was cut off from the others](bug-a-page-stayed-on-a-relay-that-was-cut-off.md)
- [A message was acknowledged for a page that had ended settled](bug-a-page-took-a-message-after-it-had-settled.md)
- [A page's messages waited for ever after its cell was in doubt](bug-a-page-waited-for-a-lost-record.md)
- [A page whose clock was behind had to join three times](bug-a-page-whose-clock-was-behind-joined-three-times.md)
- [A page whose home site was removed never got its mail](bug-a-page-whose-home-was-removed.md)
- [A page with an expired token sends, and can end a page that rings](bug-a-page-with-an-expired-token-sends.md)
- [A party that moved to a device whose clock was behind was not heard for 8 s](bug-a-page-with-another-clock-was-not-heard.md)
- [A page's socket was read at 800 Mbit/s](bug-a-pages-socket-was-not-paced.md)
- [A leader that knows only some reservations lets a full link be overbooked](bug-a-partial-list-overbooks-a-link.md)
- [A party that has been started 1,024 times in a call is never heard again](bug-a-party-is-not-heard-after-1024-starts.md)
- [Without a mailbox, a party that woke after three replacements was not heard](bug-a-party-that-wakes-is-not-heard.md)
- [A receiver paused for 3 s in the middle of a backlog](bug-a-pause-in-a-backlog.md)
- [A pause in a handshake left a trunk that was never found dead](bug-a-pause-in-a-handshake-left-a-dead-trunk.md)
- [A proxy got the limits of an old folder, and mail expired early](bug-a-proxy-got-an-old-folders-limits.md)
- [A relay that was added again was a proxy without a mailbox](bug-a-proxy-that-was-added-again-had-no-mailbox.md)
- [A proxy's wrong clock misdated the last use of a `memory_s`](bug-a-proxys-clock-misdated-the-memory.md)
- [Rolling a proxy back made acknowledged mail undeliverable](bug-a-proxys-rollback-dropped-records.md)
- [A quick loss was dated before a token that was 2 s ahead](bug-a-quick-loss-was-dated-too-early.md)
- [A receipt was given before the app had the message](bug-a-receipt-before-the-app-had-the-message.md)
- [Messages came again because a receipt named only the last writer](bug-a-receipt-named-only-the-last-writer.md)
- [A receiver that found no record took itself for the first](bug-a-receiver-that-found-no-record-took-itself-for-the-first.md)
- [A receiver that could not write its record was handed every message at once](bug-a-receiver-without-a-record-took-no-turns.md)
- [A receiver without its latest state stuck, or started again](bug-a-receiver-without-state-stuck-or-started-again.md)
- [A record that named the middle of a stream kept its reader fetching](bug-a-record-named-the-middle-of-a-stream.md)
- [A recorded join could be replayed without the token](bug-a-recorded-join-is-replayed.md)
- [A loss that was recorded was declared again](bug-a-recorded-loss-was-declared-again.md)
- [A denied TURN user kept its allocation by refreshing it often](bug-a-refresh-revived-a-denied-allocation.md)
- [A rejoin that etcd refused, and one lost disk, kept a cell down](bug-a-refused-learner-kept-a-cell-down.md)
- [Packets are late through a relay that first met their sender during a queue](bug-a-relay-first-met-a-party-in-a-queue.md)
- [A relay that wakes delivers old leg states, and calls keep a stale video limit](bug-a-relay-that-wakes-delivers-old-leg-states.md)
- [A relay that woke believed what had waited through its pause](bug-a-relay-that-woke-believed-old-answers.md)
- [A relay without a lease raised `MeshlineReloadRejected`](bug-a-relay-without-a-lease-had-rejected-its-files.md)
- [A reload took a new place for the directory, and wrote nothing there](bug-a-reload-moved-the-directory-and-wrote-nothing.md)
- [A removed issuer's unused tokens could still start a call](bug-a-removed-issuer-still-started-calls.md)
- [A call whose issuer was removed is lost after an absence, or a restart of the fleet](bug-a-removed-issuers-call-is-lost.md)
- [A removed relay's key, and its name, came back](bug-a-removed-key-and-name-came-back.md)
- [A TURN client that only listens is silenced by its own Refresh](bug-a-renewed-credential-silences-a-turn-client.md)
- [A message came again after its receiver had ended settled](bug-a-repeat-after-a-settled-end.md)
- [A publisher's key that had been replaced signed again](bug-a-replaced-publishers-key-signed-again.md)
- [After a restart, the wrong party was said to have hung up](bug-a-restart-forgot-who-hung-up.md)
- [The crash of an edge that comes back is blamed on the last mile](bug-a-restarted-edge-is-not-blamed.md)
- [A restore into etcd's existing folder is not noticed](bug-a-restore-into-the-member-folder.md)
- [A sender that had resumed waited without end for a note that was lost](bug-a-resumed-sender-waited-for-a-lost-note.md)
- [An edge that returned made sound calls give way](bug-a-returning-edge-revoked-sound-calls.md)
- [A relay that returned with an old directory served denied users](bug-a-returning-relay-served-denied-users.md)
- [A rollback, or a crash during an upgrade, overbooks a full link](bug-a-rollback-overbooked-a-link.md)
- [A rolling restart ended a WebRTC call whose home site had been removed](bug-a-rolling-restart-ended-a-call-without-a-home.md)
- [A WebRTC party could not be denied by the user of its second credential](bug-a-second-credential-could-not-be-denied.md)
- [A second directory cut a removed relay's grace short](bug-a-second-directory-cut-a-removals-grace-short.md)
- [More than one message came again when the sender was replaced too](bug-a-second-repeat-when-both-restart.md)
- [A sender that was there could not make up for what had expired](bug-a-sender-discarded-what-was-stored.md)
- [After a hang-up, a sender gave up while receipts were coming](bug-a-sender-gave-up-amid-receipts.md)
- [A setting that did not fit, or a hung disk, stopped denials](bug-a-setting-or-a-disk-stopped-denials.md)
- [A setting that was taken off its line beat `--lanes` and `--relay-mbps`](bug-a-setting-taken-off-its-line-beat-the-options.md)
- [A setting that was taken off its line was made again](bug-a-setting-taken-off-its-line-came-back.md)
- [A page ended settled without recording its last message](bug-a-settled-page-repeated-a-message.md)
- [On a Unix socket that is also an input, `connect` can repeat a message](bug-a-shared-socket-hides-its-readers-death.md)
- [A short power cut of young stores was reported as a loss](bug-a-short-power-cut-passed-for-a-restore.md)
- [A short queue was measured far too low, and audio was dropped for it](bug-a-short-queue-was-measured-too-low.md)
- [A leader that does not answer is never routed round](bug-a-silent-leader-is-not-routed-round.md)
- [A silent G.711 sender made its call unusable in the record](bug-a-silent-telephone-was-a-gap.md)
- [Running relays that are paused or cut off miss denials](bug-a-site-that-is-cut-off-misses-denials.md)
- [A site that was put back lost its place as a neighbour](bug-a-site-that-was-put-back-lost-neighbours.md)
- [The id of a removed site was used again at once](bug-a-sites-id-was-used-again.md)
- [A page that had reloaded, and repeated its handshake slowly, never connected](bug-a-slow-handshake-was-never-believed.md)
- [A slow stand-in and the returned leader both lead, and overbook a link](bug-a-slow-stand-in-overbooked-a-link.md)
- [A snapshot of a damaged date or stamp passed for a loss](bug-a-snapshot-of-a-damaged-date-passed-for-a-loss.md)
- [A snapshot copied a flipped bit, and the two copies outvoted the sound one](bug-a-snapshot-spread-damage.md)
- [A sound store steps out for a damaged one](bug-a-sound-copy-gives-way-to-damage.md)
- [A space in a site's name made voters of relays that had never run](bug-a-space-in-a-sites-name-made-voters.md)
- [A stale ticket started a call that its token could not](bug-a-stale-ticket-started-a-call.md)
- [A stand-in keeper gave up its half, and the call had no record](bug-a-stand-in-gave-up-its-half.md)
- [A relay behind a starved link kept its lease without a denial](bug-a-starved-link-hides-a-denial.md)
- [A state file kept an old ticket](bug-a-state-file-kept-an-old-ticket.md)
- [A state file could be readable by others, or be a device](bug-a-state-file-kept-its-drafts-mode.md)
- [A party can't resume after its edges have changed their lanes](bug-a-state-file-lacks-the-edges-ports.md)
- [One flipped bit rolled a state file back, and two processes could share one](bug-a-state-file-rolled-back-or-had-two-users.md)
- [A state file that was cut short was taken for a sound one](bug-a-state-file-that-was-cut-short.md)
- [A state file that was a link, or had a relative path, was written somewhere else](bug-a-state-file-was-written-elsewhere.md)
- [An edge whose clock was stepped right hid that mail had expired](bug-a-stepped-clock-hid-expired-mail.md)
- [After a step of a clock, a failover on a full link cuts admitted video](bug-a-stepped-clock-makes-tickets-lapse.md)
- [A stolen edge's false ports cut a caller off from every relay](bug-a-stolen-edge-tells-false-ports.md)
- [A stolen key was listed again, around an upgrade](bug-a-stolen-key-came-back-around-an-upgrade.md)
- [A stolen relay froze a site's link state, beyond its own removal](bug-a-stolen-relay-freezes-link-state.md)
- [A stolen relay refused its own removal, and every denial](bug-a-stolen-relay-refused-its-own-removal.md)
- [What a stolen relay told its siblings outlived its removal](bug-a-stolen-relays-lies-outlive-it.md)
- [After one page had stopped its first transceiver, the other could not negotiate](bug-a-stopped-transceiver-ended-negotiation.md)
- [A store that got a snapshot refuses all writes, and its proxies stay with it](bug-a-store-refuses-writes-after-a-snapshot.md)
- [A store that had lost mail said that there was none](bug-a-store-that-lost-mail-said-nothing.md)
- [A store that vanished during a TLS handshake was lost to its proxies for good](bug-a-store-that-vanished-in-a-handshake-was-lost-to-its-proxies.md)
- [A stranger made a TURN server refuse all allocations](bug-a-stranger-cost-a-turn-server-its-lease.md)
- [A stream whose numbers or timestamps seemed to have gone back was no longer timed](bug-a-stream-that-seemed-to-go-back-was-no-longer-timed.md)
- [A stuck lane or TURN worker left its relay half alive](bug-a-stuck-thread-goes-unnoticed.md)
- [A successor sent a departed party's media to the address's next owner](bug-a-successor-took-an-echo-for-the-party.md)
- [A tab that woke overwrote a later tab's storage](bug-a-tab-that-woke-overwrote-the-storage.md)
- [A tab that woke was handed a message that a later tab had had](bug-a-tab-that-woke-repeated-a-message.md)
- [A test cut a follower off before it could be cut off](bug-a-test-cut-a-follower-off-too-soon.md)
- [A test of a damaged leader failed now and then](bug-a-test-of-a-damaged-leader-waited-for-one-store.md)
- [A test of a full disk failed by chance](bug-a-test-of-a-full-disk-failed-by-chance.md)
- [A test of a paused party failed by chance](bug-a-test-of-a-paused-party-failed-by-chance.md)
- [A test of the directory's spread failed by chance](bug-a-test-of-spreading-failed-by-chance.md)
- [A token that was extended by over a day found no trace of earlier mail](bug-a-token-that-outlasts-its-mail.md)
- [A token was good for up to 2 s after it expired](bug-a-token-was-good-for-two-more-seconds.md)
- [A queue on the way in made a trunk spin, and send a probe at every turn](bug-a-trunk-spins-behind-a-queue.md)
- [Over TCP, a TURN request was never answered if the client's downlink was held up](bug-a-turn-answer-was-dropped-behind-media.md)
- [A TURN call over long last miles was admitted, and not heard](bug-a-turn-call-was-admitted-into-silence.md)
- [A TURN client stays silent after its downlink's queue has drained](bug-a-turn-client-stays-silent-after-a-queue.md)
- [A TURN secret of any text stopped every join](bug-a-turn-secret-of-any-text-stopped-joins.md)
- [Packets are late on a TURN client's second pair, if that has carried any data](bug-a-used-turn-pair-takes-a-queue-for-fresh.md)
- [A voucher lets a call that has hung up be admitted again](bug-a-voucher-outlives-a-hang-up.md)
- [After an issuer's removal, callers were slow to reach a relay of an earlier version](bug-a-voucher-shuts-out-an-earlier-relay.md)
- [A WebRTC credential whose home site was removed starts no call](bug-a-webrtc-credential-of-a-removed-site.md)
- [A WebRTC party with a good credential is refused for its first one's expiry](bug-a-webrtc-party-keeps-its-first-expiry.md)
- [A WebRTC party swung between two sites after the directory had changed](bug-a-webrtc-party-swings-after-a-removal.md)
- [A WebRTC user could not be denied](bug-a-webrtc-user-can-not-be-denied.md)
- [After many restarts, a message was acknowledged and never sent](bug-a-writer-many-restarts-ago.md)
- [Files that were copied back within ten minutes passed for a power cut](bug-a-young-backup-passed-for-a-power-cut.md)
- [One disk of a younger cell wiped the two sound ones](bug-a-younger-cells-disk-won.md)
- [After one party was denied, the other's messages were acknowledged for nobody](bug-acknowledged-after-a-denial.md)
- [Messages were acknowledged after the receiver had left](bug-acknowledged-after-a-hang-up.md)
- [A message was acknowledged after its first fragments had expired](bug-acknowledged-after-its-first-fragments-expired.md)
- [A stranger at the admin port made a relay allocate gigabytes](bug-admin-port-takes-gigabytes.md)
- [A caller that missed its admission was sent away by a drain](bug-admitted-and-sent-away.md)
- [A relay admitted a call between two spells of overload](bug-admitted-between-two-overloads.md)
- [Calls were admitted, and then every packet was dropped as late](bug-admitted-into-silence.md)
- [A call is admitted though its way back is known to be too slow](bug-admitted-though-the-way-back-is-too-slow.md)
- [`AlreadyDelivered` can name an earlier message after a later one](bug-already-delivered-went-back.md)
- [A stream that a WebRTC party added was taken for a newcomer's](bug-an-added-stream-was-taken-for-a-newcomers.md)
- [A sound fleet raises `MeshlineLinkDown` for two sites that have no link](bug-an-alert-for-a-link-that-does-not-exist.md)
- [`connect` printed a message twice into a file that was opened for appending](bug-an-appended-message-was-printed-twice.md)
- [The echo of another sender let a second message come again](bug-an-echo-from-another-sender.md)
- [A caller whose edge and standby are cut off together hears nothing](bug-an-edge-and-its-standby-are-cut-off-together.md)
- [A cell went on answering `DiskFull` after its mail had expired](bug-an-emptied-cell-stayed-full.md)
- [A proxy with an empty certificate authority passed `--check`, and started](bug-an-empty-authority-passed-the-check.md)
- [One empty packet from a caller crashed a relay](bug-an-empty-packet-crashes-a-relay.md)
- [An etcd that could not start for a while kept its cell down for good](bug-an-etcd-that-could-not-start-filled-the-room-aside.md)
- [A goodbye that had expired passed for a lost message](bug-an-expired-goodbye-passed-for-a-message.md)
- [A run with an expired token replaces an admitted party whose reader is busy](bug-an-expired-run-replaces-a-busy-reader.md)
- [A tab with an expired token ended `superseded` at every load](bug-an-expired-tab-never-collected.md)
- [Acknowledged mail could not be collected once the token had expired](bug-an-expired-token-could-not-collect.md)
- [An expired token sends and hangs up, if it is run twice with its state](bug-an-expired-token-sends-in-its-second-run.md)
- [The first packets on an idle trunk were dropped as late](bug-an-idle-trunk-lost-its-clock.md)
- [An increase is refused because the other direction is full](bug-an-increase-is-refused-for-the-other-direction.md)
- [A removal that was interrupted could not be run again](bug-an-interrupted-removal-stopped-the-fleet.md)
- [An editor's old buffer undid a colleague's denial](bug-an-old-buffer-undid-a-denial.md)
- [A call of pages that had outlasted its token did not survive a restart of the whole fleet](bug-an-old-call-of-pages-died-with-the-fleet.md)
- [An old folder undid a colleague's change of a cell's limits](bug-an-old-folder-lowered-a-cells-limits.md)
- [`publish --serial` dropped denials that the relays showed](bug-an-overruling-dropped-denials.md)
- [A change that was not confirmed could not be undone](bug-an-unconfirmed-change-could-not-be-undone.md)
- [An incarnation that missed the answer to its first write took the call back](bug-an-unheard-first-write-took-the-call-back.md)
- [An old state that nobody had heard of was not found old](bug-an-unheard-state-is-not-found-old.md)
- [An unpublished `--relay-mbps` was dropped after a fetch](bug-an-unpublished-option-was-dropped.md)
- [An upgrade from `84367a9` invented a loss](bug-an-upgrade-invented-a-loss.md)
- [In an upgrade, a leader that stands aside leaves its site with none](bug-an-upgrade-left-a-site-without-a-leader.md)
- [After an upgrade, new calls still waited for the one-file mailbox](bug-an-upgraded-file-was-waited-for.md)
- [Another call's mail kept acknowledged messages from being delivered](bug-another-calls-mail-held-up-messages.md)
- [One caller turned its attaches into top-priority traffic on a link](bug-attaches-draw-a-flood-of-signals.md)
- [Audio that was once taken for Opus fell silent](bug-audio-taken-for-opus-fell-silent.md)
- [The bandwidth of a backup in use was lent again](bug-backups-lent-twice.md)
- [A ledger stayed overbooked with backups that nobody revoked](bug-backups-that-nobody-revoked.md)
- [A C app that restarted was never told of an acknowledgement](bug-c-was-not-told-of-an-acknowledgement.md)
- [With one file, messages that a sender had carried over came again](bug-carried-messages-came-again-with-one-file.md)
- [Changing the keys of a fleet of two stopped new calls](bug-changing-relay-keys-left-no-voter.md)
- [Adding or removing a site, a cell or a proxy stranded mail](bug-changing-the-fleet-stranded-mail.md)
- [`relay --check` passes a configuration that can't start](bug-check-passes-what-can-not-start.md)
- [A WebRTC party turned its checks into top-priority traffic on a link](bug-checks-draw-a-flood-of-signals.md)
- [`meshline fleet` and `join` overwrote a relay's directory with an older one](bug-commands-overwrote-a-relays-directory.md)
- [`connect` altered messages that were not UTF-8](bug-connect-altered-binary-messages.md)
- [`connect` called lines delivered that its reader had not read](bug-connect-called-unread-lines-delivered.md)
- [`meshline connect` hung when its errors went to a closed pipe](bug-connect-hangs-on-a-closed-pipe.md)
- [As a container's first process, `connect --state` ignored SIGTERM](bug-connect-ignored-sigterm-as-process-1.md)
- [TURN passed on the copies of a data channel in DTLS 1.3](bug-copies-of-dtls-1-3-passed-turn.md)
- [Offers that crossed left two pages without their new tracks](bug-crossed-offers-lose-a-track.md)
- [A leader that had been cut off spread false link state](bug-cut-off-leader-spreads-false-link-state.md)
- [A relay that had lost the other relays took WebRTC parties from edges that worked](bug-cut-off-relay-takes-webrtc-parties.md)
- [The default limits counted as not set](bug-default-limits-counted-as-unset.md)
- [`deny` vouched for a relay that an earlier command had overruled](bug-deny-vouched-for-an-overruled-relay.md)
- [During an upgrade, `deny` vouched for relays that have no lease](bug-deny-vouched-for-relays-without-leases.md)
- [Messages were dropped, and the summary counted none](bug-dropped-messages-were-not-counted.md)
- [A WebRTC party was sent some packets twice](bug-duplicates-to-a-stock-client.md)
- [Expired WebRTC credentials drew a flood of offers](bug-expired-credentials-drew-a-flood-of-offers.md)
- [One user's false signatures shut out all new WebRTC calls](bug-false-signatures-shut-out-webrtc-calls.md)
- [After Firefox had restarted ICE, a Chromium page could add no track](bug-firefox-changed-its-dtls-role.md)
- [Firefox could stop watching its call for good](bug-firefox-stops-watching.md)
- [Firefox stayed with a dead edge for up to 2 s after any restart of ICE](bug-firefox-waited-for-a-restart-that-was-over.md)
- [Firefox never connected again after the other page's reload](bug-firefox-waits-at-the-wrong-edge.md)
- [A page in Firefox that had been offline for 9 s was never heard again](bug-firefox-was-unheard-after-an-outage.md)
- [Firefox stayed with a dead edge while the other party sent no audio](bug-firefox-without-audio.md)
- [`meshline fleet` makes a change again that was undone in the directory](bug-fleet-makes-an-undone-change-again.md)
- [A WebRTC party's former edges carried its media as if it were reserved](bug-former-edges-carried-unreserved-media.md)
- [Former mail behind much of another call's was lost](bug-former-mail-behind-another-calls-was-lost.md)
- [Four procedures did not work as they were written](bug-four-procedures-did-not-work.md)
- [Four remedies for a cell that stays down did nothing as they were written](bug-four-remedies-did-nothing.md)
- [Four small faults of the commands](bug-four-small-faults-of-the-commands.md)
- [A cell on full file systems gave no error, and no mail](bug-full-file-systems-gave-no-error.md)
- [Publishing relays before they were started could cut a link](bug-gateways-listed-before-they-run.md)
- [A call that had given way got its rank back at its next edge](bug-giving-way-was-forgotten.md)
- [A call lost its video when it went home](bug-going-home-without-a-reservation.md)
- [Calls were granted a link that was known to be too narrow](bug-granted-a-link-known-to-be-narrow.md)
- [The random histories seldom lost a call](bug-histories-seldom-lost-a-call.md)
- [Hosts that waited to join were cut off](bug-hosts-that-waited-to-join-were-cut-off.md)
- [Jitter on a last mile made long messages slow](bug-jitter-slowed-long-messages.md)
- [A long link with jitter counted twice, and its packets were dropped as late](bug-jittery-link-counted-twice.md)
- [The simulator's judge excuses more than the promises allow](bug-judge-excuses-too-much.md)
- [The judge blamed relays for a last mile's loss, and for a long first path](bug-judge-false-verdicts.md)
- [The runbook could not change lanes in a fleet of two](bug-lanes-could-not-change-in-a-fleet-of-two.md)
- [New lanes for every relay took the fleet down](bug-lanes-for-all-took-the-fleet-down.md)
- [The messages before a hang-up were given up after a short silence](bug-last-words-were-given-up.md)
- [Packets were late after a right clock was stepped, or with a wrong position](bug-late-after-a-clock-was-stepped.md)
- [A paused or starved relay sent stock clients late packets](bug-late-after-a-relays-pause.md)
- [Packets were delivered late behind two full links that grew longer](bug-late-behind-two-full-links.md)
- [A packet from a WebRTC party that is away was delivered late](bug-late-from-a-party-that-is-away.md)
- [A fleet that started together on tight processors did not come up](bug-late-hosts-measured-each-other.md)
- [A TURN client's queued packets were late once its media had moved to another pair](bug-late-on-a-turn-clients-second-pair.md)
- [A page's later loads did not know how its call had ended](bug-later-loads-did-not-know-how-a-call-ended.md)
- [Later writes hid a restore from the proxies that remembered the cell](bug-later-writes-hid-a-restore.md)
- [Ledgers held more than the running calls, 40 s after a link had flapped](bug-ledgers-hold-too-much-after-flaps.md)
- [The library was acknowledged for messages that a page can't read](bug-library-calls-a-page.md)
- [Link state fed on itself, and a short pause left a half-idle fleet collapsed](bug-link-state-storm.md)
- [Messages that a cell had lost were called delivered](bug-lost-messages-were-called-delivered.md)
- [Acknowledged mail expired while its token was good](bug-mail-expired-before-its-token.md)
- [One user's mail passed for a database's meta page](bug-mail-passed-for-a-meta-page.md)
- [Media that keeps to the documents is over its reservation](bug-media-within-its-rate-is-over-its-reservation.md)
- [A state file filled its own disk, and messages stopped for good](bug-messages-stop-after-a-full-disk.md)
- [Most relays could start together without a confirmed change](bug-most-relays-start-without-a-change.md)
- [A new call had no messages while the one-file mailbox was down](bug-new-calls-waited-for-one-file.md)
- [A sender that carried nothing over was refused as if it had](bug-new-messages-counted-as-carried-over.md)
- [New relays lacked the fleet's options and secrets](bug-new-relays-lacked-the-fleets-options.md)
- [News of a browser's move could cross two calls](bug-news-of-a-move-crossed-two-calls.md)
- [With all of a cell's proxies down, nothing pages](bug-no-alert-when-all-proxies-are-down.md)
- [There was no way back from a stolen publisher's last serial](bug-no-way-back-from-a-thiefs-last-serial.md)
- [`connect` hung up if its input was non-blocking, and exited if its output was](bug-non-blocking-input-hung-up.md)
- [Two parties' notes answered each other without end](bug-notes-answered-each-other.md)
- [One call's notes could get a link's new calls refused](bug-notes-filled-a-link.md)
- [No alert, and no line of `status`, showed a store that was out](bug-nothing-showed-a-store-that-was-out.md)
- [An app that resumed from old state sent its messages twice](bug-old-state-understates-what-was-sent.md)
- [A sender with old state used its numbers again](bug-old-state-used-numbers-again.md)
- [One credential disturbed others' calls over TCP](bug-one-credential-evicts-tcp-calls.md)
- [One damaged database lost a later write, or kept the cell down](bug-one-damaged-database.md)
- [One relay with an odd directory cost its whole site's votes](bug-one-relay-cost-its-sites-votes.md)
- [One repeated packet makes a later failover last over a second](bug-one-repeat-slows-a-later-failover.md)
- [One reset connection kept a cell down after a flipped index](bug-one-reset-kept-a-cell-down.md)
- [One token could hold up other calls' mail](bug-one-token-held-up-the-mailbox.md)
- [One token stopped a mailbox for everybody](bug-one-token-stops-a-mailbox.md)
- [A relay with an old disk never caught up while a lower-numbered one was silent](bug-only-the-first-silent-neighbour-was-offered.md)
- [`connect` is slow and busy when it prints to TCP](bug-output-to-tcp-is-slow.md)
- [Overruling old disks forgot a former issuer](bug-overruling-forgot-a-former-issuer.md)
- [Paced announcements outlasted the wait of `deny`](bug-paced-announcements-outlasted-deny.md)
- [A page was acknowledged after the other had left or was denied](bug-page-acknowledged-after-the-end.md)
- [A replaced tab was handed a message that its copy had had](bug-page-replaced-tab-handed-a-message.md)
- [The pages' seeded tests did not repeat from run to run](bug-page-tests-did-not-repeat.md)
- [A page could not hang up with a full storage, and never ended without its peer](bug-page-that-can-not-end.md)
- [A page waited for a mailbox that could tell it nothing](bug-page-waited-for-a-mailbox-in-vain.md)
- [A page with an old state was acknowledged for messages that were dropped](bug-page-with-an-old-state.md)
- [A page acknowledged a message that no listener had](bug-page-without-a-listener.md)
- [A page without state never got what was acknowledged for it](bug-page-without-state.md)
- [After a site had grown, two of its pages could not find each other](bug-pages-of-a-site-that-grew.md)
- [Part of a large site kept its lease when it was cut off](bug-part-of-a-large-site-kept-its-lease.md)
- [A page that was party A, and had no track, never connected](bug-party-a-without-a-track.md)
- [When a site's private network failed, its calls went silent and its mail was cut off](bug-private-network-fails.md)
- [Proxies were certified by an authority that was not their cell's](bug-proxies-got-another-authoritys-certificates.md)
- [`publish --to` was refused by a relay whose directory was never confirmed](bug-publish-to-was-refused.md)
- [Published admin URLs replaced the operator's own](bug-published-urls-replaced-the-operators.md)
- [`quality` and `over_rate` give untrue figures](bug-quality-and-over-rate-are-untrue.md)
- [`quality` reported no loss for an outage](bug-quality-hid-an-outage.md)
- [`quality` left out packets that grew late inside the library](bug-quality-left-out-late-packets.md)
- [Raising `memory_s` hid a loss](bug-raising-the-memory-hid-a-loss.md)
- [A relay that started no calls passed `/readyz`, and counted no refusal](bug-ready-without-a-lease.md)
- [A relay that had lost the other relays kept its callers, in silence](bug-relay-cut-off-from-relays.md)
- [Relays that had never run kept a voter from restarting](bug-relays-that-never-ran-kept-a-voter-from-restarting.md)
- [Relays that woke together vouched for each other's old directory](bug-relays-that-woke-vouched-for-each-other.md)
- [Relays without trunks became voters](bug-relays-without-trunks-became-voters.md)
- [A TURN client's repeated messages were taken for copies](bug-repeated-messages-were-taken-for-copies.md)
- [Several messages came again whose receipts no record had](bug-repeats-around-a-hang-up.md)
- [One call's tokens piled up WebSockets](bug-replaced-sockets-pile-up.md)
- [Replacing hosts, or changing their addresses, ends the calls that are under way](bug-replacing-hosts-ends-their-calls.md)
- [Requests that came together were all refused](bug-requests-together-all-refused.md)
- [When runs shared their output, `resumed` was lost in a cut line, or held up media](bug-resumed-was-lost-in-a-cut-line.md)
- [Rotating keys, and then restarting relays, ended calls](bug-rotating-keys-and-restarting-ended-calls.md)
- [Runs of `connect` overwrote each other's messages in a file](bug-runs-overwrote-each-other-in-a-file.md)
- [Setting two stores' clocks right invented a loss](bug-setting-clocks-right-invented-a-loss.md)
- [Calls went silent some minutes after their link's route had grown longer](bug-silent-after-a-longer-route.md)
- [Callers with slow last miles turned to a site from which they were not heard](bug-silent-at-a-fallback-site.md)
- [The test rigs did not notice a machine that spins](bug-spins-went-unnoticed.md)
- [A starved relay took its own lateness for congestion](bug-starvation-taken-for-congestion.md)
- [A call without a reservation stayed on a path that was too slow](bug-stranded-on-a-slow-path.md)
- [systemd gave a relay up after five seconds](bug-systemd-gave-a-relay-up.md)
- [A receiver asked for the one damaged copy again and again](bug-the-damaged-copy-was-asked-for-again.md)
- [The dashboard stayed empty, for want of a file of the package](bug-the-dashboard-lacked-a-file-of-the-package.md)
- [The dashboard stayed blank after the package for pages gained a file](bug-the-dashboard-lacked-a-file.md)
- [The date of `hosts` misled a join](bug-the-date-of-hosts-misled-a-join.md)
- [After a long power cut the gate wiped both sound disks](bug-the-gate-wiped-sound-disks.md)
- [The `ice` fuzz target stopped on a false alarm](bug-the-ice-fuzzer-raises-a-false-alarm.md)
- [The judge let a packet that reached a WebRTC party twice pass](bug-the-judge-let-webrtc-copies-pass.md)
- [The default mailbox acknowledged from one disk](bug-the-one-file-mailbox-acknowledged.md)
- [The other party could fill a page's storage, and crash its tab](bug-the-other-party-filled-a-pages-storage.md)
- [The check from outside said "all held" while all four promises broke](bug-the-outside-check-excused-too-much.md)
- [The Python backend kept an old directory](bug-the-python-backend-kept-an-old-directory.md)
- [The simulator's short tokens hid worlds that degrade an admitted call](bug-the-simulators-tokens-are-short.md)
- [The spare connection went on sending a microphone that was muted](bug-the-spare-sent-a-muted-microphone.md)
- [`failOverTurn` can put its spare on the call's own server](bug-the-spare-shares-its-calls-server.md)
- [`status` and `trace` left out relays that the file lacked](bug-the-status-left-out-new-relays.md)
- [The guide's steps for browsers stopped each relay](bug-the-steps-for-browsers-stopped-each-relay.md)
- [Three checks from outside had been loosened](bug-three-checks-had-been-loosened.md)
- [`connect` counted packets that it dropped, printed after `ended`, and took port 0](bug-three-small-untruths-of-connect.md)
- [A TURN client's timestamps that went back hid its queue](bug-timestamps-that-went-back-hid-a-queue.md)
- [Up to twice as many calls were admitted as fit](bug-too-many-admitted.md)
- [A burst cost a TURN call 15 s of audio](bug-turn-audio-taken-for-video.md)
- [A TURN call dies with its own server](bug-turn-call-dies-with-its-server.md)
- [One TURN user took a link from admitted calls, or stalled the relay](bug-turn-calls-opened-without-limit.md)
- [Honest TURN traffic crashed a relay of several lanes](bug-turn-divides-by-zero.md)
- [One TURN user locked all new clients out of a server](bug-turn-ports-used-up.md)
- [A TURN client reached a relay's own ports at its private address](bug-turn-reached-a-relays-private-address.md)
- [One TURN user could put a worker into an endless loop](bug-turn-worker-loops-for-ever.md)
- [Two WebRTC calls with one SSRC were crossed when their NAT restarted](bug-two-calls-with-one-ssrc-were-crossed.md)
- [A party that joins again and its earlier process fight over the call](bug-two-incarnations-fight-over-the-media.md)
- [Two incarnations with one tag wrote the same stream](bug-two-incarnations-with-one-tag.md)
- [Two lanes set and lifted one limit without end](bug-two-lanes-argue-over-a-limit.md)
- [Two tabs that were opened together after expiry were handed the same message](bug-two-late-tabs-had-the-same-message.md)
- [In a site of more than four relays, two leaders admit calls to a full link](bug-two-leaders-of-a-large-site-overbook.md)
- [Two incarnations of a party both lived on](bug-two-live-incarnations.md)
- [Two publishers could still lose a change](bug-two-publishers-can-still-lose-a-change.md)
- [Two processes of one party were handed the same messages](bug-two-receivers-were-handed-the-same-messages.md)
- [Two replaced incarnations went on talking to each other](bug-two-replaced-incarnations-talk-on.md)
- [Two runs of `connect` that shared a pipe lost a message](bug-two-runs-shared-a-pipe.md)
- [In a fleet of two sites, a cut of their link silences every call](bug-two-sites-stay-silent-when-their-link-is-cut.md)
- [Two sites that were put back in the order in which they left lost their link](bug-two-sites-that-were-put-back-lost-their-link.md)
- [Two hosts of a test drew the same port](bug-two-test-hosts-drew-one-port.md)
- [Half-way through an upgrade, one damaged database keeps the cell down](bug-two-versions-wait-for-an-unfit-host.md)
- [Offers that nobody answered went ahead of media without end](bug-unanswered-offers-went-ahead-of-media.md)
- [Undoing a change undid every later denial](bug-undoing-a-change-undid-denials.md)
- [Former mail that could not be read held up later messages](bug-unreadable-former-mail-held-up-later-messages.md)
- [A call that had been denied its bandwidth sent full video again](bug-video-resumed-without-a-grant.md)
- [Video stops for good after a short dip of a last mile, if there is little audio](bug-video-stays-off-after-a-dip.md)
- [Video whose timestamps never moved was dropped after each pause](bug-video-without-a-clock-was-taken-for-late.md)
- [A WebRTC call was admitted onto a path on which all its packets were dropped](bug-webrtc-admitted-into-silence.md)
- [Relays took a WebRTC party from each other when it came back online, or its home did](bug-webrtc-bidders-fight.md)
- [Nobody moved a WebRTC party whose own path to a live edge failed](bug-webrtc-own-path-fails.md)
- [A quick restart of an edge silenced WebRTC calls](bug-webrtc-quick-restart.md)
- [A standby that had been paused held up a WebRTC party's failover](bug-webrtc-stale-standby.md)
- [A WebRTC call whose only edge died as it was admitted waited 2 s](bug-webrtc-young-call.md)
