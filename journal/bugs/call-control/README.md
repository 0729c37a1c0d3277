# Bugs: Call control

## Open

- [A backlog behind a stuck reader drains more slowly](bug-a-backlog-drains-more-slowly.md)
- [With the default window, a backlog delays a call's end by over 40 s](bug-a-backlog-in-the-default-window-delays-the-end.md)
- [A hang-up waits for a mailbox that is cut off](bug-a-hang-up-waits-for-a-mailbox-that-is-cut-off.md)
- [A party that restarts is not heard until its disk has synced](bug-a-restart-waits-for-the-disk.md)
- [A ringing party that restarts after its token's expiry is refused](bug-a-ringing-party-that-restarts-is-refused.md)

## Partly mended

- [After a hang-up, each message of a backlog waited for a needless fetch](bug-a-fetch-between-every-two-writes.md)
- [While the cell is down, messages stop after a cut or one slow receipt](bug-messages-stop-after-a-cut-while-the-cell-is-down.md)
- [Slow writes went to ever farther proxies](bug-slow-writes-went-to-ever-farther-proxies.md)

## No fix is possible

- [A message came after `peer_hung_up`](bug-a-message-after-a-hang-up.md)
- [While the cell is down, no message is handed over on a path that is slower than the media's deadline](bug-late-notes-give-no-lease.md)
- [Mail for a party that never returns is not delivered](bug-mail-for-a-party-that-never-returns.md)
- [A receiver without state can get one message again](bug-one-message-comes-again.md)
- [Messages between two versions of the library are acknowledged and lost](bug-parties-of-two-versions.md)
- [After a loss of disks, two incarnations can't be put in order](bug-what-a-loss-of-disks-leaves-in-doubt.md)

## Mended

- [A party that resumed to a backlog was told `lost`](bug-a-backlog-ended-as-lost.md)
- [A receiver with a backlog never caught up](bug-a-backlog-fed-itself.md)
- [A sender took an earlier stream than the one it had asked for](bug-a-bid-for-a-stream-went-back.md)
- [An admitted call that resumed offline ended as `refused`](bug-a-call-that-resumed-offline-was-refused.md)
- [A call whose name had been used before was blocked, and still acknowledged](bug-a-calls-name-used-again.md)
- [After a long power cut, stored messages were skipped](bug-a-cell-in-doubt-skipped-stored-mail.md)
- [Behind a cut, a replaced run repeated its backlog without marks](bug-a-cut-passed-for-an-outage.md)
- [A flipped bit in a state file's key held up a join for 100 s](bug-a-damaged-key-held-up-a-join.md)
- [A denial just after a hang-up was told to neither party](bug-a-denial-after-a-hang-up-was-not-told.md)
- [The library reported the other party's denial as its hang-up](bug-a-denial-was-reported-as-a-hang-up.md)
- [A denial was told as an old device's hang-up](bug-a-denial-was-told-as-an-old-hang-up.md)
- [A denied party's next run ends `superseded`, and leaves mail uncollected](bug-a-denied-partys-run-was-superseded.md)
- [A device with a fast clock that hung up offline ends the live call](bug-a-fast-clock-lets-an-old-device-hang-up.md)
- [A party that had joined without a record was taken for one that never had](bug-a-first-join-was-taken-for-no-join.md)
- [A former state file was given up too early](bug-a-former-state-was-given-up-too-early.md)
- [A state file that could not be written hid a hang-up for a minute](bug-a-full-disk-hid-a-hang-up.md)
- [A full mailbox hides a hang-up](bug-a-full-mailbox-hides-a-hang-up.md)
- [A goodbye overtook its stream's messages, after one file had gone back](bug-a-goodbye-overtook-its-stream.md)
- [A denied party's goodbye waited behind another write](bug-a-goodbye-waited-behind-a-write.md)
- [`peer_hung_up` came without the party's last message](bug-a-hang-up-came-without-the-last-message.md)
- [A call that was hung up ended as `lost`, and settled](bug-a-hang-up-ended-as-lost.md)
- [The event of a hang-up came though the cell had lost earlier messages](bug-a-hang-up-hid-mail-that-the-cell-had-lost.md)
- [A page had a message acknowledged after the other had hung up and settled](bug-a-hang-up-on-a-piece-was-missed.md)
- [A hang-up waited for a mailbox that was down](bug-a-hang-up-waited-for-the-mailbox.md)
- [A call that had been hung up was reported as denied](bug-a-hang-up-was-reported-as-a-denial.md)
- [A hang-up while offline was forgotten, and the next run rang](bug-a-hang-up-while-offline-was-forgotten.md)
- [A restarted sender's messages overtook its earlier ones](bug-a-later-stream-overtook.md)
- [A device that was left behind hung up the call](bug-a-lost-device-hung-up-the-call.md)
- [A message inside a torn record could pass for the state](bug-a-message-passed-for-a-record.md)
- [A party that rings beyond its token's expiry did not outlive a change of the fleet secret](bug-a-new-secret-ends-a-late-ringing.md)
- [After the steps for a stolen relay, a party that was away got none of its acknowledged mail](bug-a-new-secret-shuts-out-a-former-issuers-party.md)
- [A party that has been started 1,024 times in a call is never heard again](bug-a-party-is-not-heard-after-1024-starts.md)
- [A party that had left wrote that it was still reading](bug-a-party-that-had-left-said-it-was-reading.md)
- [A party that rejoined while offline lost its call](bug-a-party-that-rejoined-offline-was-lost.md)
- [Without a mailbox, a party that woke after three replacements was not heard](bug-a-party-that-wakes-is-not-heard.md)
- [A party's own hang-up came back as the other's, or is forgotten](bug-a-partys-own-hang-up-came-back.md)
- [A receiver paused for 3 s in the middle of a backlog](bug-a-pause-in-a-backlog.md)
- [A quick rerun was dated before its predecessor, and ended as superseded](bug-a-quick-rerun-was-dated-before-its-predecessor.md)
- [A receipt was given before the app had the message](bug-a-receipt-before-the-app-had-the-message.md)
- [Messages came again because a receipt named only the last writer](bug-a-receipt-named-only-the-last-writer.md)
- [A receiver that found no record took itself for the first](bug-a-receiver-that-found-no-record-took-itself-for-the-first.md)
- [A receiver whose record was lost went on taking messages](bug-a-receiver-whose-record-was-lost-took-messages.md)
- [A receiver that could not write its record was handed every message at once](bug-a-receiver-without-a-record-took-no-turns.md)
- [A receiver without its latest state stuck, or started again](bug-a-receiver-without-state-stuck-or-started-again.md)
- [A record that named the middle of a stream kept its reader fetching](bug-a-record-named-the-middle-of-a-stream.md)
- [A refused party that joins again is told `admitted`, and then `refused`](bug-a-refused-party-that-joins-again-is-admitted.md)
- [A refused rejoin ended an admitted call, and passed for a hang-up](bug-a-refused-rejoin-passed-for-a-hang-up.md)
- [A party that rejoins without state can be refused, even for its own call's capacity](bug-a-rejoin-is-refused-for-its-own-capacity.md)
- [A party that is away when its issuer is removed gets no mail](bug-a-removed-issuers-party-gets-no-mail.md)
- [A message came again after its receiver had ended settled](bug-a-repeat-after-a-settled-end.md)
- [A device that had never joined hung up its successor's call](bug-a-replaced-device-hung-up-the-call.md)
- [After a restart, the wrong party was said to have hung up](bug-a-restart-forgot-who-hung-up.md)
- [A sender that had resumed waited without end for a note that was lost](bug-a-resumed-sender-waited-for-a-lost-note.md)
- [A run that never took over stopped the live run's messages in each later outage](bug-a-run-that-never-took-over-stopped-messages.md)
- [More than one message came again when the sender was replaced too](bug-a-second-repeat-when-both-restart.md)
- [With one file, a second run calls the other party's denial a hang-up](bug-a-second-run-forgets-a-denial.md)
- [A receiver that is run again after its end can hide an acknowledgement](bug-a-second-run-hides-an-acknowledgement.md)
- [A sender that was there could not make up for what had expired](bug-a-sender-discarded-what-was-stored.md)
- [After a hang-up, a sender gave up while receipts were coming](bug-a-sender-gave-up-amid-receipts.md)
- [A party that woke overwrote its successor's record](bug-a-sleeper-overwrote-its-successors-record.md)
- [A message once stayed unacknowledged after a mailbox of one file had gone back](bug-a-stall-after-one-file-went-back.md)
- [A state file kept an old ticket](bug-a-state-file-kept-an-old-ticket.md)
- [A state file could be readable by others, or be a device](bug-a-state-file-kept-its-drafts-mode.md)
- [One flipped bit rolled a state file back, and two processes could share one](bug-a-state-file-rolled-back-or-had-two-users.md)
- [A state file that was cut short was taken for a sound one](bug-a-state-file-that-was-cut-short.md)
- [A state file that was a link, or had a relative path, was written somewhere else](bug-a-state-file-was-written-elsewhere.md)
- [A superseded process leaves its successor deaf for 2.3 s](bug-a-superseded-process-deafens-its-successor.md)
- [In a deep overload, a suspended call's messages wait up to 15 s](bug-a-suspended-calls-messages-wait.md)
- [A token that was extended by over a day found no trace of earlier mail](bug-a-token-that-outlasts-its-mail.md)
- [After many restarts, a message was acknowledged and never sent](bug-a-writer-many-restarts-ago.md)
- [After one party was denied, the other's messages were acknowledged for nobody](bug-acknowledged-after-a-denial.md)
- [Messages were acknowledged after the receiver had left](bug-acknowledged-after-a-hang-up.md)
- [A message was acknowledged after its first fragments had expired](bug-acknowledged-after-its-first-fragments-expired.md)
- [`AlreadyDelivered` can name an earlier message after a later one](bug-already-delivered-went-back.md)
- [A process that joined while its cell was down supersedes a later one](bug-an-earlier-process-supersedes-a-later-one.md)
- [0.2.0 overlooked a gap, and reported an expired message as delivered](bug-an-earlier-version-overlooked-a-gap.md)
- [The echo of another sender let a second message come again](bug-an-echo-from-another-sender.md)
- [An echo went back, and two messages came again](bug-an-echo-went-back.md)
- [An expired token that had never joined collected mail](bug-an-expired-first-join-collected-mail.md)
- [One expired fragment stopped the messages of every later run](bug-an-expired-fragment-stopped-later-runs.md)
- [A goodbye that had expired passed for a lost message](bug-an-expired-goodbye-passed-for-a-message.md)
- [A party with an expired token can't settle if its hang-up was not recorded](bug-an-expired-party-can-not-settle.md)
- [An expired run with an old state ended the live device](bug-an-expired-run-with-an-old-state-took-over.md)
- [Acknowledged mail could not be collected once the token had expired](bug-an-expired-token-could-not-collect.md)
- [An expired token sends and hangs up, if it is run twice with its state](bug-an-expired-token-sends-in-its-second-run.md)
- [After a loss of disks, an old copy sent lost messages behind later ones](bug-an-old-copy-outranked-a-later-state.md)
- [An incarnation that missed the answer to its first write took the call back](bug-an-unheard-first-write-took-the-call-back.md)
- [An old state that nobody had heard of was not found old](bug-an-unheard-state-is-not-found-old.md)
- [Another call's mail kept acknowledged messages from being delivered](bug-another-calls-mail-held-up-messages.md)
- [Acknowledged messages came again when both parties lost their state](bug-both-parties-lose-their-receipts.md)
- [With one file, messages that a sender had carried over came again](bug-carried-messages-came-again-with-one-file.md)
- [Messages were dropped, and the summary counted none](bug-dropped-messages-were-not-counted.md)
- [Former mail behind much of another call's was lost](bug-former-mail-behind-another-calls-was-lost.md)
- [Jitter on a last mile made long messages slow](bug-jitter-slowed-long-messages.md)
- [`meshline_last_error` aborted the process in an exit handler](bug-last-error-aborted-in-an-exit-handler.md)
- [The messages before a hang-up were given up after a short silence](bug-last-words-were-given-up.md)
- [Messages that a cell had lost were called delivered](bug-lost-messages-were-called-delivered.md)
- [Acknowledged mail expired while its token was good](bug-mail-expired-before-its-token.md)
- [A state file filled its own disk, and messages stopped for good](bug-messages-stop-after-a-full-disk.md)
- [A sender that carried nothing over was refused as if it had](bug-new-messages-counted-as-carried-over.md)
- [Two parties' notes answered each other without end](bug-notes-answered-each-other.md)
- [An app that resumed from old state sent its messages twice](bug-old-state-understates-what-was-sent.md)
- [A sender with old state used its numbers again](bug-old-state-used-numbers-again.md)
- [One damaged copy made the former library's mail pass for another call's](bug-one-damaged-copy-passed-for-another-calls-mail.md)
- [With one file, messages that were already fetched were dropped](bug-one-file-skipped-an-earlier-stream.md)
- [Messages come again where their receipts can't be recorded](bug-receipts-that-can-not-be-recorded.md)
- [Several messages came again whose receipts no record had](bug-repeats-around-a-hang-up.md)
- [A message can come again without its mark](bug-repeats-without-a-mark.md)
- [A message can be acknowledged after its receiver has ended settled](bug-settled-is-not-final.md)
- [A run ended `superseded` with no later process](bug-superseded-with-no-later-process.md)
- [A receiver asked for the one damaged copy again and again](bug-the-damaged-copy-was-asked-for-again.md)
- [A party that joins again and its earlier process fight over the call](bug-two-incarnations-fight-over-the-media.md)
- [Two incarnations with one tag wrote the same stream](bug-two-incarnations-with-one-tag.md)
- [Two incarnations of a party both lived on](bug-two-live-incarnations.md)
- [Two processes of one party were handed the same messages](bug-two-receivers-were-handed-the-same-messages.md)
- [Two replaced incarnations went on talking to each other](bug-two-replaced-incarnations-talk-on.md)
- [Former mail that could not be read held up later messages](bug-unreadable-former-mail-held-up-later-messages.md)

<!-- Written by scripts/journal_index.py. -->
