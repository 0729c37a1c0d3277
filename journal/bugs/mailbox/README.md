# Bugs: Mailbox

## Partly mended

- [After a power cut, new calls were not acknowledged until an operator came](bug-a-power-cut-needed-an-operator.md)
- [Removing a dead proxy while one store is down takes the cell down for 5 s or more](bug-a-revocation-cost-a-cell-its-quorum.md)
- [`--after-theft` lists a proxy again, and the stores go on refusing it](bug-an-undone-removal-leaves-a-proxy-revoked.md)
- [Mail that had been collected was kept for a day](bug-collected-mail-was-kept-for-a-day.md)

## No fix is possible

- [After a restore from `tar` backups of running stores, new acknowledged mail was lost](bug-a-backup-of-running-stores-lost-later-mail.md)
- [A cell that has had two nodes down waits for all three](bug-a-cell-waits-for-all-three.md)
- [A host that applied its log twice lost mail, and nobody was told](bug-a-host-that-applied-its-log-twice-hid-a-loss.md)
- [Mail that was only on disks that are gone](bug-mail-on-disks-that-are-gone.md)

## Mended

- [A cell that is far beyond its quota hands out no mail](bug-a-cell-far-beyond-its-quota-hands-out-no-mail.md)
- [A cell that is founded again from its first files can hide its loss](bug-a-cell-that-is-founded-again-hides-its-loss.md)
- [A cell that answered nobody looked well, and `renew` believed an old reading](bug-a-cell-that-was-down-looked-well.md)
- [A new cell could be founded at the addresses of one in use](bug-a-cell-was-founded-on-another.md)
- [The runbook took a cell out while its mail was still due](bug-a-cell-was-retired-before-its-mail.md)
- [A cell whose lines had been taken out was published](bug-a-cell-without-lines-was-published.md)
- [Turning TLS on had three sound disks called damaged](bug-a-change-of-tls-passed-for-damage.md)
- [A party that joins again 13 minutes after a clean hang-up is told that mail may be lost](bug-a-clean-call-was-forgotten-within-minutes.md)
- [A cell that started under load stayed down until the load stopped](bug-a-cold-start-under-load-never-ended.md)
- [A copy of a damaged store stays, and the sound store freezes](bug-a-copy-of-a-damaged-store-stays.md)
- [A crash amid the rewriting of a log made its disk pass for an empty one](bug-a-crash-amid-a-logs-rewriting-emptied-its-disk.md)
- [A damaged mailbox file crashed its relay at every start](bug-a-damaged-file-crashed-its-relay.md)
- [A key that was damaged under a running store hid a ledger](bug-a-damaged-key-under-a-running-store.md)
- [A damaged lease on the leader expired mail on all three nodes](bug-a-damaged-lease.md)
- [A damaged ledger is not replaced if its store sent a snapshot](bug-a-damaged-ledgers-store-sends-a-snapshot.md)
- [One flipped bit in a database's list of members kept the cell down](bug-a-damaged-list-of-members-kept-a-cell-down.md)
- [One flipped bit in a stamp's key freezes a store, unseen](bug-a-damaged-stamp-freezes-a-store.md)
- [A store whose etcd could not start took the last write with it](bug-a-damaged-stores-last-write-was-dropped.md)
- [A database applied part of its log twice, and differed for good](bug-a-database-applied-its-log-twice.md)
- [A disk from before a restore was deleted with the last copy of its mail](bug-a-disk-from-before-a-restore-was-deleted.md)
- [A disk of another store kept a cell down, and nothing said why](bug-a-disk-of-another-store-kept-a-cell-down.md)
- [A disk of unknown age passed for a fresh one](bug-a-disk-of-unknown-age-passed-for-fresh.md)
- [An audit that failed evicted the sound copy](bug-a-failed-audit-evicted-a-sound-copy.md)
- [After a failed run, a new cell "was retired"](bug-a-failed-run-retired-a-new-cell.md)
- [A state could be confirmed as saved after its write had failed](bug-a-failed-sync-was-told-to-another.md)
- [A mailbox file that was first made on a full disk never worked](bug-a-file-made-on-a-full-disk.md)
- [A file that had filled its disk stayed full](bug-a-file-that-filled-its-disk-stayed-full.md)
- [One file that answered nobody looked well](bug-a-file-that-was-down-looked-well.md)
- [What filled a store's file system took its reserve too](bug-a-filler-took-the-reserve-too.md)
- [One flipped bit overruled two sound logs, beside a store that had been off for long](bug-a-flipped-bit-overruled-two-sound-logs.md)
- [One flipped bit in one database made the cell report a loss](bug-a-flipped-index-passed-for-a-loss.md)
- [A flipped index overruled a sound disk, while the third store could not start](bug-a-flipped-index-won-beside-an-unfit-store.md)
- [A database with a flipped revision takes itself for the best](bug-a-flipped-revision-outranks-two-sound-stores.md)
- [A former proxy hid a cell that answered no caller](bug-a-former-proxy-hid-a-cell-that-was-down.md)
- [A witness that could not be written hid a restore](bug-a-frozen-witness-hid-a-restore.md)
- [A cell beyond etcd's quota never came back from a long power cut](bug-a-full-cell-could-not-record-a-loss.md)
- [A full cell might never expire its mail](bug-a-full-cell-may-not-expire-mail.md)
- [A full cell that was restored answered no fetch](bug-a-full-cell-that-was-restored-answered-no-fetch.md)
- [Messages came again because a full cell took no record](bug-a-full-cell-took-no-record.md)
- [A file on a full disk handed out no mail](bug-a-full-file-handed-out-no-mail.md)
- [While the cell was down, a sender with a full window was never woken](bug-a-full-window-woke-nobody.md)
- [A guest without a vote was tried after each second failure](bug-a-guest-without-a-vote-was-tried.md)
- [A gate went on hiding its log, and acknowledged mail was lost with only one disk gone](bug-a-hidden-log-passed-for-an-empty-disk.md)
- [A host stood down though its sound disk had the only copy](bug-a-host-stood-down-with-the-only-copy.md)
- [A cold start under load can take two minutes](bug-a-host-without-a-quorum-does-not-answer.md)
- [One follower's hung disk stopped the whole cell](bug-a-hung-follower-stopped-its-cell.md)
- [A hung read of its certificate stopped a proxy's mail](bug-a-hung-read-of-certificates-stopped-mail.md)
- [A jump of one store's clock deleted the cell's mail](bug-a-jump-of-one-clock-deleted-mail.md)
- [A live backup makes sound stores report a loss](bug-a-live-backup-passes-for-a-restore.md)
- [Two who recorded a loss at once could leave the earlier time](bug-a-loss-could-be-backdated.md)
- [A loss that was dated in the future spoiled every call until then](bug-a-loss-was-dated-in-the-future.md)
- [A proxy's mark froze when a reload moved `directory`](bug-a-mark-froze-when-its-directory-moved.md)
- [A new cell got the address that a store's name once had](bug-a-new-cell-got-a-names-old-address.md)
- [A cell that was never published was taken for retired](bug-a-new-cell-was-taken-for-retired.md)
- [A new proxy forgot its cell's limits](bug-a-new-proxy-forgot-its-cells-limits.md)
- [A store that was paused amid a comparison left its snapshot unjudged](bug-a-paused-store-slept-on-its-snapshot.md)
- [A relay that was added again was a proxy without a mailbox](bug-a-proxy-that-was-added-again-had-no-mailbox.md)
- [A proxy's wrong clock misdated the last use of a `memory_s`](bug-a-proxys-clock-misdated-the-memory.md)
- [Rolling a proxy back made acknowledged mail undeliverable](bug-a-proxys-rollback-dropped-records.md)
- [A quick loss was dated before a token that was 2 s ahead](bug-a-quick-loss-was-dated-too-early.md)
- [A store that served quickly could put off its first comparison](bug-a-quick-start-put-off-the-first-comparison.md)
- [A recorded loss is forgotten after clocks were wrong](bug-a-recorded-loss-is-forgotten.md)
- [A loss that was recorded was declared again](bug-a-recorded-loss-was-declared-again.md)
- [A rejoin that etcd refused, and one lost disk, kept a cell down](bug-a-refused-learner-kept-a-cell-down.md)
- [A registrar that could ask no proxy said nothing](bug-a-registrar-that-could-not-ask-said-nothing.md)
- [After a rejoin, a store's log had no space allocated](bug-a-rejoined-log-had-no-space.md)
- [A party whose cell was taken out is not told that its mail is gone](bug-a-removed-cell-tells-nobody.md)
- [A renewed cell ignored a loss that stores of `61ee3f41` had recorded](bug-a-renewal-ignored-an-earlier-gates-loss.md)
- [With a very short `memory_s`, a follower's restart puts the cell in doubt, and its log reports a theft](bug-a-restart-reported-a-theft.md)
- [A restore in the middle of an upgrade goes untold](bug-a-restore-amid-an-upgrade-goes-untold.md)
- [A restore into etcd's existing folder is not noticed](bug-a-restore-into-the-member-folder.md)
- [One file that had gone back handed out old messages, and said nothing](bug-a-restored-file-said-nothing.md)
- [A short power cut of young stores was reported as a loss](bug-a-short-power-cut-passed-for-a-restore.md)
- [One proxy with a slow clock called a new cell in doubt](bug-a-slow-proxy-had-a-new-cell-renewed.md)
- [A snapshot of a damaged date or stamp passed for a loss](bug-a-snapshot-of-a-damaged-date-passed-for-a-loss.md)
- [A snapshot copied a flipped bit, and the two copies outvoted the sound one](bug-a-snapshot-spread-damage.md)
- [A sound store steps out for a damaged one](bug-a-sound-copy-gives-way-to-damage.md)
- [An edge whose clock was stepped right hid that mail had expired](bug-a-stepped-clock-hid-expired-mail.md)
- [A store that got a snapshot refuses all writes, and its proxies stay with it](bug-a-store-refuses-writes-after-a-snapshot.md)
- [A store that had lost mail said that there was none](bug-a-store-that-lost-mail-said-nothing.md)
- [A store that once could not start keeps a cell with one garbled disk down](bug-a-store-that-once-could-not-start-keeps-a-cell-down.md)
- [A store that vanished during a TLS handshake was lost to its proxies for good](bug-a-store-that-vanished-in-a-handshake-was-lost-to-its-proxies.md)
- [A backend whose clock was ahead hid a store's loss](bug-a-token-from-the-future-hid-a-loss.md)
- [A torn database hosts though a sound disk has its whole log, and mail is then withheld](bug-a-torn-database-hosts-on-its-second-start.md)
- [A typo in the operator's file kept `enrol` from renewing a cell](bug-a-typo-stopped-renewals.md)
- [Files that were copied back within ten minutes passed for a power cut](bug-a-young-backup-passed-for-a-power-cut.md)
- [One disk of a younger cell wiped the two sound ones](bug-a-younger-cells-disk-won.md)
- [The alerts were wrong about a cell that was being retired](bug-alerts-were-wrong-about-a-retired-cell.md)
- [A store of the last version reports a loss that did not happen](bug-an-earlier-host-reports-a-false-loss.md)
- [A cell went on answering `DiskFull` after its mail had expired](bug-an-emptied-cell-stayed-full.md)
- [A proxy with an empty certificate authority passed `--check`, and started](bug-an-empty-authority-passed-the-check.md)
- [An etcd that could not start for a while kept its cell down for good](bug-an-etcd-that-could-not-start-filled-the-room-aside.md)
- [Publishing old contents drops a renewed number, and its mail](bug-an-undo-drops-a-renewed-number.md)
- [An upgrade from `84367a9` invented a loss](bug-an-upgrade-invented-a-loss.md)
- [Adding or removing a site, a cell or a proxy stranded mail](bug-changing-the-fleet-stranded-mail.md)
- [Comparing databases stalled a large cell, and kept an emptied store out](bug-comparisons-stalled-a-large-cell.md)
- [The default limits counted as not set](bug-default-limits-counted-as-unset.md)
- [A damaged database told the operator to throw both sound ones away](bug-expired-mail-passed-for-a-loss.md)
- [Four remedies for a cell that stays down did nothing as they were written](bug-four-remedies-did-nothing.md)
- [A cell on full file systems gave no error, and no mail](bug-full-file-systems-gave-no-error.md)
- [Later writes hid a restore from the proxies that remembered the cell](bug-later-writes-hid-a-restore.md)
- [Acknowledged mail is dropped after minutes, not a day, if `memory_s` was higher when its sender joined](bug-mail-expired-early-after-memory-was-lowered.md)
- [One user's mail passed for a database's meta page](bug-mail-passed-for-a-meta-page.md)
- [Most proxies vouched for a cell that had lost a write](bug-most-proxies-vouched-for-a-lost-write.md)
- [A new call had no messages while the one-file mailbox was down](bug-new-calls-waited-for-one-file.md)
- [Nothing names the store that is out](bug-nothing-named-the-store-that-was-out.md)
- [One damaged database lost a later write, or kept the cell down](bug-one-damaged-database.md)
- [One party at its quota paged the operator for a cell that was well](bug-one-full-mailbox-paged-for-its-cell.md)
- [One reset connection kept a cell down after a flipped index](bug-one-reset-kept-a-cell-down.md)
- [One slow disk stops the mail of a cell whose other two stores are healthy](bug-one-slow-disk-stops-a-cell.md)
- [One token could hold up other calls' mail](bug-one-token-held-up-the-mailbox.md)
- [One token stopped a mailbox for everybody](bug-one-token-stops-a-mailbox.md)
- [A relay with an old disk never caught up while a lower-numbered one was silent](bug-only-the-first-silent-neighbour-was-offered.md)
- [Proxies were certified by an authority that was not their cell's](bug-proxies-got-another-authoritys-certificates.md)
- [Raising `memory_s` hid a loss](bug-raising-the-memory-hid-a-loss.md)
- [After a restore, `renew` believed an old reading from a proxy of 0.2.0](bug-renew-believed-a-proxy-of-0-2-0.md)
- [Through a tunnel, `renew` went by an old folder](bug-renew-went-by-an-old-folder.md)
- [A cell's renewed certificates were not read](bug-renewed-certificates-were-not-read.md)
- [A fleet that has removed 200,000 relays revokes no more certificates](bug-revocation-stops-in-an-old-fleet.md)
- [Setting two stores' clocks right invented a loss](bug-setting-clocks-right-invented-a-loss.md)
- [Slow clocks that are set right still hide a loss, if they differed or were very slow](bug-steps-of-unequal-clocks-are-not-followed.md)
- [After a long power cut the gate wiped both sound disks](bug-the-gate-wiped-sound-disks.md)
- [The default mailbox acknowledged from one disk](bug-the-one-file-mailbox-acknowledged.md)
- [Two usable disks are set aside for a host that can't start](bug-two-disks-give-way-to-one-that-can-not-start.md)
- [After a restore, two gates damaged the history of their cell](bug-two-gates-wrote-two-dates.md)
- [After a revocation, two stores restart etcd at the same moment](bug-two-stores-restart-together-after-a-revocation.md)
- [Half-way through an upgrade, one damaged database keeps the cell down](bug-two-versions-wait-for-an-unfit-host.md)

<!-- Written by scripts/journal_index.py. -->
