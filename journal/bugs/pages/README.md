# Bugs: Pages

## Open

- [A frozen tab is not heard](bug-a-frozen-tab-is-not-heard.md)
- [A restart on a new network sometimes costs a second or two more](bug-a-restart-on-a-new-network-sometimes-costs-a-second-more.md)
- [`failOverTurn` can't leave a failed server once its credential has expired](bug-turn-failover-needs-a-valid-credential.md)

## Partly mended

- [After its token had expired, a page that was away for 25 s never had audio again](bug-a-page-that-was-away-after-its-expiry.md)
- [A TURN call in Firefox does not outlive an outage of 30 s](bug-a-turn-call-in-firefox-did-not-outlive-an-outage.md)
- [A TURN call between Chromium and Firefox can stay silent after a failover](bug-crossed-restarts-leave-a-turn-call-silent.md)
- [A page whose DTLS handshake failed had no audio for the rest of its call](bug-page-whose-handshake-fails.md)
- [The next user of a browser was handed the last user's message](bug-the-next-user-of-a-browser-got-the-mail.md)
- [`failOverTurn` can put its spare on the call's own server](bug-the-spare-shares-its-calls-server.md)

## No fix is possible

- [A party's only tab ended as `superseded` when the mailbox returned](bug-a-partys-only-tab-was-superseded.md)
- [With wrong clocks, the latest tab can end `superseded`](bug-clocks-still-order-some-tabs.md)
- [While the cell was down, a page was not handed messages that it held](bug-held-messages-waited-while-the-cell-was-down.md)
- [Mail that a backup brought back reached a page after later messages](bug-mail-that-a-backup-brought-back-to-a-page.md)
- [A tab that can't learn of another may still end the call](bug-tabs-that-can-not-learn-of-each-other.md)
- [A page could still be told `peer-hung-up` untruly](bug-two-untrue-hang-ups-are-left.md)

## Mended

- [In the calling example, a bad position made a user uncallable](bug-a-bad-position-made-a-user-uncallable.md)
- [A call ended as `lost` while its video played](bug-a-call-was-lost-while-its-video-played.md)
- [A step of the clock removed a live call's storage](bug-a-clock-step-removed-a-live-calls-storage.md)
- [A reload was not told of a denial that 0.2.0 had stored](bug-a-denial-stored-by-0-2-0-was-not-told.md)
- [A message was acknowledged for a denied page that had left](bug-a-denied-page-whose-last-record-was-missed.md)
- [A dialog that was open for a minute ended a healthy call](bug-a-dialog-ended-a-call.md)
- [In Firefox, a listener's dialog repeated one message and lost the next](bug-a-dialog-lost-a-message.md)
- [A full mailbox hid a page's hang-up](bug-a-full-mailbox-hid-a-pages-hang-up.md)
- [A page whose storage was nearly full was handed a message twice](bug-a-full-storage-repeated-a-message.md)
- [A page's hang-up overtook the messages before it](bug-a-hang-up-overtook-a-pages-messages.md)
- [In Chromium, a call that was put on hold never resumed](bug-a-held-call-never-resumed.md)
- [A tab that was held up forgot its hang-up](bug-a-held-up-tab-forgot-its-hang-up.md)
- [A page whose app sent at `ending` could never take its call back](bug-a-last-word-kept-a-tab-out.md)
- [A listener whose answer found no room held up a page's messages](bug-a-listener-without-room-held-up-messages.md)
- [A page that was alone stored no message in its first 5 s](bug-a-lone-pages-first-message-waited.md)
- [Without its issuer, a call that was lost could not come back](bug-a-lost-call-was-taken-for-a-hang-up.md)
- [A page that had been offline hung up a call that went on elsewhere](bug-a-lost-page-hung-up-a-live-call.md)
- [A lost page never ended while the other sent messages](bug-a-lost-page-never-ended.md)
- [A page that was lost gave a dropped message's number to a later one](bug-a-lost-page-reused-numbers.md)
- [Another call removed the storage of a page that had been open for a month](bug-a-month-long-calls-storage-was-removed.md)
- [While the other party was muted, a page missed failures](bug-a-mute-hid-a-failed-edge.md)
- [A new module of the pages' package blanked the dashboard](bug-a-new-module-blanked-the-dashboard.md)
- [A new tab ended as `refused` without the event that says why](bug-a-new-tab-ended-refused-without-the-reason.md)
- [A new tab can name the wrong party as having hung up](bug-a-new-tab-names-the-wrong-party.md)
- [An app that dropped repeats by their `seq` lost acknowledged messages](bug-a-new-tab-numbered-messages-from-one.md)
- [A new tab's message came after its party's goodbye](bug-a-new-tab-sent-after-its-partys-goodbye.md)
- [A new tab stuck at a record that had expired](bug-a-new-tab-stuck-at-an-expired-record.md)
- [A new tab's `ending` named the wrong party](bug-a-new-tabs-ending-named-the-wrong-party.md)
- [A new tab's hang-up was dropped at its reload](bug-a-new-tabs-hang-up-was-dropped.md)
- [A new tab's refusal ended an admitted call](bug-a-new-tabs-refusal-ended-an-admitted-call.md)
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
- [A page reported gaps that had not happened, and others twice](bug-a-page-reported-gaps-that-were-none.md)
- [A page with old storage sent its messages again to a new tab](bug-a-page-resent-to-a-new-tab.md)
- [A page's `send` altered anything but a string](bug-a-page-sent-what-was-no-string.md)
- [A page stayed on a relay that was cut off from the others](bug-a-page-stayed-on-a-relay-that-was-cut-off.md)
- [A message was acknowledged for a page that had ended settled](bug-a-page-took-a-message-after-it-had-settled.md)
- [A page waited for ever for a goodbye that was gone](bug-a-page-waited-for-a-goodbye-that-was-gone.md)
- [A page's messages waited for ever after its cell was in doubt](bug-a-page-waited-for-a-lost-record.md)
- [With one file, the other page was not told of a denial](bug-a-page-was-not-told-of-a-denial.md)
- [A page was slow to find a way in that had opened](bug-a-page-was-slow-to-find-a-way-that-had-opened.md)
- [After a loss of mail, a page ended `superseded` with no later tab](bug-a-page-was-superseded-by-nobody.md)
- [A page whose clock was behind had to join three times](bug-a-page-whose-clock-was-behind-joined-three-times.md)
- [A page whose home site was removed never got its mail](bug-a-page-whose-home-was-removed.md)
- [A page with an expired token sends, and can end a page that rings](bug-a-page-with-an-expired-token-sends.md)
- [A party that moved to a device whose clock was behind was not heard for 8 s](bug-a-page-with-another-clock-was-not-heard.md)
- [A page's socket was read at 800 Mbit/s](bug-a-pages-socket-was-not-paced.md)
- [A phone that made the call was silent for good after the other party's first reload](bug-a-phone-was-silent-after-the-others-reload.md)
- [While the cell was down, a replaced tab repeated a message without its mark](bug-a-probe-let-a-replaced-tab-repeat-unmarked.md)
- [A page was told `peer-hung-up`, though the other party had not hung up](bug-a-refusal-or-an-answer-was-told-as-a-hang-up.md)
- [No `ending` came for a token that was expired or forged](bug-a-refused-page-had-no-ending.md)
- [The other page's reload ended Chromium's simulcast and data channels](bug-a-reload-ended-simulcast-and-data.md)
- [A reload forgot that mail had expired, and ended settled](bug-a-reload-forgot-that-mail-had-expired.md)
- [The other page's reload half undid a hold, and every later one](bug-a-reload-half-undid-a-hold.md)
- [A reload of a refused call was not told why](bug-a-reload-was-not-told-its-refusal.md)
- [After a short outage of the app's signalling, an offer was dropped, and a call stayed on hold for good](bug-a-repeated-answer-dropped-an-offer.md)
- [A repeated answer was taken for the next one after 3 s, and the call stayed on hold](bug-a-repeated-answer-was-taken-after-a-wait.md)
- [A replaced tab forgot its counts, and numbered from 1 again](bug-a-replaced-tab-counted-from-one-again.md)
- [A replaced tab that joined again ended both itself and the live tab](bug-a-replaced-tab-ended-both-tabs.md)
- [A replaced tab was handed a repeat without its mark](bug-a-replaced-tab-repeated-without-a-mark.md)
- [A replaced tab's hang-up ended the live call when that tab joined again](bug-a-replaced-tabs-hang-up-ended-a-live-call.md)
- [A restart of ICE under an open offer could leave a call unable to negotiate](bug-a-restart-took-extensions-that-were-declined.md)
- [A restart of ICE withdrew the offer to a reloaded page, and the call stayed silent](bug-a-restart-withdrew-the-offer-to-a-reloaded-page.md)
- [A ringing tab that crashed after its token's expiry was refused](bug-a-ringing-tab-that-crashed-was-refused.md)
- [In a room, an acknowledged message was lost if its receiver was away as its sender left](bug-a-room-lost-acknowledged-messages.md)
- [A room said that a person was out, and went on sending their microphone](bug-a-room-sent-the-microphone-after-its-end.md)
- [A room ended as settled, and left an acknowledged message behind](bug-a-room-was-settled-and-left-mail.md)
- [A second Firefox tab waited for its handshake at the wrong edge](bug-a-second-firefox-tab-waited-at-the-wrong-edge.md)
- [After offers had crossed, Firefox refused Chromium's next](bug-a-second-offer-used-a-number-twice.md)
- [`joinServer` ignored `online`](bug-a-server-call-ignored-a-new-network.md)
- [A page ended settled without recording its last message](bug-a-settled-page-repeated-a-message.md)
- [With `sendDescription`, Firefox was never heard again after 15 s without a network, and said `connected`](bug-a-signalled-firefox-was-unheard-after-an-outage.md)
- [A page that had reloaded, and repeated its handshake slowly, never connected](bug-a-slow-handshake-was-never-believed.md)
- [A standby renews a page's voucher after its call has ended](bug-a-standby-renews-a-voucher-after-the-call.md)
- [Soon after an ICE restart, Firefox heard a standby and went on sending to its failed edge](bug-a-standbys-audio-hid-a-failed-edge.md)
- [After one page had stopped its first transceiver, the other could not negotiate](bug-a-stopped-transceiver-ended-negotiation.md)
- [A transceiver that was stopped after its offer was withdrawn made offers without end](bug-a-stopped-transceiver-made-offers-without-end.md)
- [After its store had gone back, a page left repeats unmarked, and took messages after it had settled](bug-a-store-that-went-back-misled-a-page.md)
- [A tab that woke overwrote a later tab's storage](bug-a-tab-that-woke-overwrote-the-storage.md)
- [A tab that woke was handed a message that a later tab had had](bug-a-tab-that-woke-repeated-a-message.md)
- [A call by TURN was silent for good if either party reloaded after the credential's hour](bug-a-turn-call-was-silent-after-a-late-reload.md)
- [A voucher lets a call that has hung up be admitted again](bug-a-voucher-outlives-a-hang-up.md)
- [After an issuer's removal, callers were slow to reach a relay of an earlier version](bug-a-voucher-shuts-out-an-earlier-relay.md)
- [Firefox never showed a camera whose first offer was withdrawn](bug-a-withdrawn-offer-hid-a-camera.md)
- [After the spare, the app was told to play a track that has no media](bug-after-the-spare-a-dead-track-was-played.md)
- [One expired record held back all of a page's later mail](bug-an-expired-record-held-back-a-pages-mail.md)
- [A second tab with an expired token ended the tab that was ringing](bug-an-expired-tab-ended-the-ringing-one.md)
- [A tab with an expired token ended `superseded` at every load](bug-an-expired-tab-never-collected.md)
- [One word of an expired token ended a call for both pages](bug-an-expired-token-ended-a-pages-call.md)
- [A device that only collected mail threw the user's live device out of the room](bug-an-idle-device-threw-the-live-one-out.md)
- [`joinServer` never gave a failed answer again if the page offered next](bug-an-offer-overtook-a-failed-answer.md)
- [A call of pages that had outlasted its token did not survive a restart of the whole fleet](bug-an-old-call-of-pages-died-with-the-fleet.md)
- [Old storage with a hang-up ended `superseded` again and again](bug-an-old-hang-up-was-superseded-again-and-again.md)
- [A message of an old tab was acknowledged after those of a later one](bug-an-old-tab-followed-a-later-one.md)
- [Firefox did not leave a failed edge while its offer was open](bug-an-open-offer-held-up-failover.md)
- [While the other party sends nothing, a change of network costs Chromium up to 3 s](bug-chromium-is-slow-to-take-a-quiet-path.md)
- [Offers that crossed left two pages without their new tracks](bug-crossed-offers-lose-a-track.md)
- [Chromium could not restart ICE once its simulcast had been declined](bug-declined-simulcast-ended-restarts.md)
- [Ended calls filled `localStorage`, and then no message was delivered](bug-ended-calls-filled-the-storage.md)
- [In Firefox, a call by TURN ends at a mute or a failover once its credential has expired](bug-firefox-by-turn-ends-after-its-credential.md)
- [In Firefox by TURN, each restart of ICE makes the next failover slower](bug-firefox-by-turn-fails-over-ever-more-slowly.md)
- [After one TURN failover with Firefox, Chromium could make no other](bug-firefox-changed-its-dtls-role-in-a-turn-call.md)
- [After Firefox had restarted ICE, a Chromium page could add no track](bug-firefox-changed-its-dtls-role.md)
- [A Firefox page never connected if the first relay of its credential was drained, and never left a drained relay](bug-firefox-stayed-at-a-drained-relay.md)
- [Firefox could stop watching its call for good](bug-firefox-stops-watching.md)
- [Firefox stayed with a dead edge for up to 2 s after any restart of ICE](bug-firefox-waited-for-a-restart-that-was-over.md)
- [Firefox never connected again after the other page's reload](bug-firefox-waits-at-the-wrong-edge.md)
- [A page in Firefox that had been offline for 9 s was never heard again](bug-firefox-was-unheard-after-an-outage.md)
- [Firefox stayed with a dead edge while the other party sent no audio](bug-firefox-without-audio.md)
- [While the cell was down, a page missed the last messages of one that hung up](bug-last-messages-were-lost-while-the-cell-was-down.md)
- [A page's later loads did not know how its call had ended](bug-later-loads-did-not-know-how-a-call-ended.md)
- [The library was acknowledged for messages that a page can't read](bug-library-calls-a-page.md)
- [A page and a phone got no event at all when the relays could start no call](bug-no-event-came-when-no-call-could-start.md)
- [One call's notes could get a link's new calls refused](bug-notes-filled-a-link.md)
- [After a hang-up, `send` gave the same number twice](bug-numbers-after-a-hang-up-were-given-twice.md)
- [A page was acknowledged after the other had left or was denied](bug-page-acknowledged-after-the-end.md)
- [A replaced tab was handed a message that its copy had had](bug-page-replaced-tab-handed-a-message.md)
- [A page could not hang up with a full storage, and never ended without its peer](bug-page-that-can-not-end.md)
- [A page waited for a mailbox that could tell it nothing](bug-page-waited-for-a-mailbox-in-vain.md)
- [A page with an old state was acknowledged for messages that were dropped](bug-page-with-an-old-state.md)
- [A page acknowledged a message that no listener had](bug-page-without-a-listener.md)
- [A page without state never got what was acknowledged for it](bug-page-without-state.md)
- [With a cell in doubt, pages stayed for 25 s after their goodbyes](bug-pages-in-doubt-stayed-for-25-s.md)
- [After a site had grown, two of its pages could not find each other](bug-pages-of-a-site-that-grew.md)
- [Pages whose issuer was removed do not outlive a restart of the fleet](bug-pages-without-their-issuer-die-with-the-fleet.md)
- [A page that was party A, and had no track, never connected](bug-party-a-without-a-track.md)
- [One call's tokens piled up WebSockets](bug-replaced-sockets-pile-up.md)
- [Replacing hosts, or changing their addresses, ends the calls that are under way](bug-replacing-hosts-ends-their-calls.md)
- [A record ignored late audio, a room took no new token, and descriptions had an address](bug-small-untruths-of-the-package.md)
- [The calling example ended answered calls](bug-the-calling-example-ended-answered-calls.md)
- [The calling example rang on, stayed silent or named the wrong person](bug-the-calling-example-showed-untrue-states.md)
- [The calling example ended an answered call after a short outage of its backend](bug-the-example-ended-an-answered-call.md)
- [The other party could fill a page's storage, and crash its tab](bug-the-other-party-filled-a-pages-storage.md)
- [The spare made the app's `setParameters` fail](bug-the-spare-made-the-apps-parameters-stale.md)
- [The spare connection sent a microphone that was switched off by `setParameters`](bug-the-spare-sent-a-microphone-that-was-switched-off.md)
- [The spare connection went on sending a microphone that was muted](bug-the-spare-sent-a-muted-microphone.md)
- [Two tabs that were opened together after expiry were handed the same message](bug-two-late-tabs-had-the-same-message.md)
- [Two new tabs of a finished call kept each other from settling](bug-two-new-tabs-of-a-finished-call-did-not-settle.md)
- [Two pages whose listeners answer can stop each other's messages](bug-two-pages-that-answer-stop-each-other.md)

<!-- Written by scripts/journal_index.py. -->
