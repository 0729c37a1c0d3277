# Bugs: Records

## Open

- [A cut link can be blamed on a WebRTC party's last mile](bug-a-cut-link-can-be-blamed-on-a-last-mile.md)

## Partly mended

- [Some stock clients' records disagree with the judge](bug-stock-clients-records-disagree-with-the-judge.md)

## No fix is possible

- [The library dropped large packets that its edge would have carried](bug-key-frames-of-large-packets-were-dropped.md)

## Mended

- [A page reported no loss for an outage of over a second](bug-a-browser-does-not-count-a-long-outage.md)
- [A call whose relays died had no record, or one that said usable](bug-a-call-whose-relays-died-had-no-record.md)
- [A camera that was turned off was blamed on the receiver's network](bug-a-camera-turned-off-was-blamed-on-the-receiver.md)
- [Commands panicked when their reader had seen enough](bug-a-closed-pipe-made-commands-panic.md)
- [A restart while a party was closing logged its call twice](bug-a-closing-party-was-logged-again.md)
- [`trace --log` read bzip2 and zip as an empty log](bug-a-compressed-log-read-as-empty.md)
- [A call whose party was down for half of it was recorded as usable](bug-a-crashed-partys-call-was-usable.md)
- [`route` and the dashboard show a dead link as up, if the relay that they ask is cut off](bug-a-cut-off-relay-shows-dead-links-as-up.md)
- [A TURN call that outlived a long cut was logged as short and usable](bug-a-cut-turn-call-was-logged-as-usable.md)
- [A denial is blamed on its user's last mile](bug-a-denial-was-blamed-on-a-last-mile.md)
- [A denied party was recorded as having hung up](bug-a-denied-party-was-recorded-as-hanging-up.md)
- [A denied TURN user is recorded as having hung up](bug-a-denied-turn-user-is-recorded-as-hung-up.md)
- [A drain logs a WebRTC call whose parties are both away for a moment](bug-a-drain-logs-calls-that-go-on.md)
- [A drain was recorded as a failure, and a hang-up as a denial](bug-a-drain-was-recorded-as-a-failure.md)
- [Draining a cell's only proxy paged for a mailbox that worked](bug-a-drained-proxy-raised-an-alert.md)
- [A silence that lasts until the hang-up is blamed on the listener's last mile](bug-a-final-silence-is-blamed-on-the-last-mile.md)
- [A finished WebRTC call was recorded as `moved`](bug-a-finished-call-was-recorded-as-moved.md)
- [A freeze of slow video was recorded as usable](bug-a-freeze-of-slow-video-was-recorded-as-usable.md)
- [A link between two dark sites was shown as up](bug-a-link-between-dark-sites-stayed-up.md)
- [A mended link stayed lossy, or on trial, for over a minute](bug-a-mended-link-stayed-lossy-or-on-trial.md)
- [A floating address's move lengthened the record of a call of ICE that had ended](bug-a-move-lengthened-a-record.md)
- [A WebRTC call that failed over past a live sibling was recorded as usable](bug-a-move-past-a-live-sibling-left-no-gap.md)
- [A muted WebRTC sender was recorded as a gap](bug-a-mute-is-recorded-as-a-gap.md)
- [A host that restarts under a new name hides the records on its disk](bug-a-new-name-hides-a-hosts-records.md)
- [A page that was away was blamed on the overlay](bug-a-page-that-was-away-was-blamed-on-the-overlay.md)
- [A record judged a call by a part of it](bug-a-record-judged-by-part-of-its-call.md)
- [A call that lost most of its video was recorded as usable](bug-a-record-misses-lost-video.md)
- [A call whose party dials again from another home site can have no record](bug-a-redial-from-another-home-has-no-record.md)
- [A WebRTC party's new credential left its leg the old user](bug-a-renewal-left-the-leg-its-old-user.md)
- [A party's restart was recorded as up to 3,000 lost packets](bug-a-restart-is-recorded-as-loss.md)
- [WebRTC calls that ended just before their edge's restart were never logged](bug-a-restart-lost-ended-webrtc-calls.md)
- [A party's restart wiped a cut from its call's record](bug-a-restart-wiped-a-cut-from-the-record.md)
- [The crash of an edge that comes back is blamed on the last mile](bug-a-restarted-edge-is-not-blamed.md)
- [A search for a site or a relay misled](bug-a-search-of-the-dashboard-misled.md)
- [A sender's jitter hid the packets that a failover had lost](bug-a-senders-jitter-hid-a-failovers-loss.md)
- [A silent G.711 sender made its call unusable in the record](bug-a-silent-telephone-was-a-gap.md)
- [A stand-in keeper gave up its half, and the call had no record](bug-a-stand-in-gave-up-its-half.md)
- [A step of the edges' clocks goes into a call's recorded length](bug-a-step-of-the-clock-lengthens-a-record.md)
- [A stream that is taken now for audio and now for video is recorded as lost](bug-a-stream-of-two-kinds-is-recorded-as-lost.md)
- [A stuck lane or TURN worker left its relay half alive](bug-a-stuck-thread-goes-unnoticed.md)
- [A torn file hid the first line of the next](bug-a-torn-file-hid-the-next-line.md)
- [A TURN client's wait for admission counted as a slow last mile](bug-a-wait-for-admission-counted-as-a-slow-last-mile.md)
- [A WebRTC redial is recorded as a failure](bug-a-webrtc-redial-is-recorded-as-a-failure.md)
- [A sound fleet raises `MeshlineLinkDown` for two sites that have no link](bug-an-alert-for-a-link-that-does-not-exist.md)
- [A WebRTC party's own uplink was blamed on the overlay](bug-an-uplink-was-blamed-on-the-overlay.md)
- [Call records counted calls twice, and called some usable that were not](bug-call-records.md)
- [After a mute and a restart, a record counted audio as lost that was heard](bug-heard-audio-was-lost-after-a-mute-and-a-restart.md)
- [Lines of admission misled `trace` in three ways, and `route` ignored a drain](bug-lines-of-admission-misled-trace.md)
- [With packets of 60 ms, a gap of 480 ms was recorded as 120](bug-long-packets-shrank-a-gap.md)
- [After an edge's failure, loss was weighed against packets that were never sent](bug-loss-was-weighed-against-a-mute.md)
- [With all of a cell's proxies down, nothing pages](bug-no-alert-when-all-proxies-are-down.md)
- [No alert, and no line of `status`, showed a store that was out](bug-nothing-showed-a-store-that-was-out.md)
- [The dashboard announced a link's return on the word of one end](bug-one-end-announced-a-links-return.md)
- [`plan --measured` believed a relay that was cut off](bug-plan-believed-a-relay-that-was-cut-off.md)
- [`plan` dropped a column or a row without a word](bug-plan-dropped-a-column-or-a-row.md)
- [`plan` ignored the relays' `price_ms`](bug-plan-ignored-the-relays-price.md)
- [`plan` took two links on one cable for a path and a backup](bug-plan-took-one-cable-for-two-paths.md)
- [`plan --measured` went by an old folder's directory](bug-plan-went-by-an-old-file.md)
- [`quality` and `over_rate` give untrue figures](bug-quality-and-over-rate-are-untrue.md)
- [`quality` reported no loss for an outage](bug-quality-hid-an-outage.md)
- [`quality` left out packets that grew late inside the library](bug-quality-left-out-late-packets.md)
- [A relay that started no calls passed `/readyz`, and counted no refusal](bug-ready-without-a-lease.md)
- [A rolling restart loses call records, and a party that joins again shortens one](bug-records-are-lost-or-shortened.md)
- [Records blamed the overlay for a party that was offline](bug-records-blamed-the-overlay-for-an-absence.md)
- [`route` showed a path for a site that was full](bug-route-shows-a-path-for-a-full-site.md)
- [The dashboard said of a live call that no relay had it, or that it had ended](bug-the-dashboard-called-a-live-call-ended.md)
- [The dashboard counted a link between two dark sites as up](bug-the-dashboard-counted-an-unknown-link-as-up.md)
- [The dashboard kept an old admin secret](bug-the-dashboard-kept-an-old-admin-secret.md)
- [The dashboard stayed empty, for want of a file of the package](bug-the-dashboard-lacked-a-file-of-the-package.md)
- [The dashboard stayed blank after the package for pages gained a file](bug-the-dashboard-lacked-a-file.md)
- [The dashboard misled about a live call, and about a site whose leader had died](bug-the-dashboard-misled-about-a-call-and-a-site.md)
- [The dashboard said that a slow link had come back](bug-the-dashboard-said-a-slow-link-had-come-back.md)
- [The dashboard showed a lossy link as healthy](bug-the-dashboard-showed-a-lossy-link-as-healthy.md)
- [The dashboard showed old news as current](bug-the-dashboard-showed-old-news-as-current.md)
- [The dashboard's telephone told the wrong move, and hung up at a double click](bug-the-dashboards-telephone-misled.md)
- [The dashboard's verdict missed a cell, and counted a site that had left](bug-the-dashboards-verdict-was-wrong.md)
- [The last calls that `plan` says fit can be refused at first](bug-the-last-calls-of-a-plan-are-refused-at-first.md)
- [`status` and `trace` left out relays that the file lacked](bug-the-status-left-out-new-relays.md)
- [`trace` gave part of an answer as the whole](bug-trace-gave-part-of-an-answer-as-the-whole.md)
- [Two small faults of `status`](bug-two-small-faults-of-the-status.md)
- [Two verdicts ignored what the sender's edge had counted](bug-two-verdicts-ignored-the-senders-count.md)

<!-- Written by scripts/journal_index.py. -->
