# Bugs: Directory

## Mended

- [A relay that has not caught up gives backends its old directory](bug-a-backend-is-given-an-old-directory.md)
- [A backup of a draft made its change again](bug-a-backup-of-a-draft-made-its-change-again.md)
- [A ballot above the ceiling stopped later denials](bug-a-ballot-above-the-ceiling-stopped-denials.md)
- [A BOM in a PEM file hides its first certificate](bug-a-bom-hid-a-certificate.md)
- [A command chose voters that could not confirm it](bug-a-command-chose-voters-that-could-not-confirm-it.md)
- [`deny` and `join` destroyed an edit that was saved while they ran](bug-a-command-destroyed-an-edit.md)
- [A comment was taken for the directory's record](bug-a-comment-was-taken-for-the-record.md)
- [A confirmed denial was lost, or undone by another operator](bug-a-confirmed-denial-was-lost.md)
- [A relay in a crash loop let its minority keep their lease](bug-a-crash-loop-kept-a-minoritys-lease.md)
- [One relay in a crash loop stops new calls, even between other sites](bug-a-crash-loop-stops-new-calls.md)
- [An ephemeral host that had crashed could not join again](bug-a-crashed-ephemeral-host-could-not-join-again.md)
- [A registrar that was cut off took out healthy ephemeral relays](bug-a-cut-off-registrar-took-out-healthy-relays.md)
- [The dead relays of an ephemeral site can stay listed for good](bug-a-dead-site-stayed-listed.md)
- [A relay voted that a deleted directory was on its disk](bug-a-deleted-directory-passed-for-stored.md)
- [`deny` published edits that were not ready](bug-a-denial-published-edits.md)
- [A diverged file passed once it had lost its `# replaces` line](bug-a-diverged-file-passed-without-its-line.md)
- [A denial failed beside a draft that moved relays](bug-a-draft-hid-relays-from-a-denial.md)
- [A drained link kept its calls if only one other way remained](bug-a-drained-link-kept-its-calls.md)
- [A departure that failed was published later](bug-a-failed-departure-was-published-later.md)
- [A `--serial` that failed overruled later changes](bug-a-failed-serial-overruled-later-changes.md)
- [A folder that was dated in the future passed for a backup](bug-a-folder-from-the-future-passed-for-a-backup.md)
- [A host was given another host's configuration](bug-a-host-got-anothers-configuration.md)
- [A host that joined during a rotation of the publisher's key started no calls](bug-a-host-that-joined-in-a-rotation-lacked-the-next-key.md)
- [`relay --join` erases a confirmed denial that only overruled relays had, and the user gets in](bug-a-join-erased-an-overruled-denial.md)
- [A host was given secrets that had been rotated](bug-a-join-gave-out-rotated-secrets.md)
- [A join made a site anew, without its position and links](bug-a-join-made-a-site-anew.md)
- [A join replaced a list of hosts that was a symbolic link](bug-a-join-replaced-a-linked-list.md)
- [An unrelated join undid confirmed changes](bug-a-join-undid-confirmed-changes.md)
- [A join went by the operator's file, and not by the fleet's directory](bug-a-join-went-by-the-operators-file.md)
- [A joined host could not be moved in the list of hosts](bug-a-joined-host-could-not-be-moved.md)
- [The key of a joined host that an earlier version removed is listed again](bug-a-joined-hosts-removed-key-is-not-learnt.md)
- [A join that was killed left an empty key](bug-a-killed-join-left-an-empty-key.md)
- [A killed `meshline fleet` left an empty secret, and a store's new address stopped every run](bug-a-killed-run-left-an-empty-secret.md)
- [A killed `meshline fleet` lost a setting that was new on its line](bug-a-killed-run-lost-a-new-setting.md)
- [A large fleet noticed a cut later than `deny` allowed for](bug-a-large-fleet-noticed-a-cut-too-late.md)
- [A leader that loses only a link's gateways stops the far site's new calls](bug-a-leader-without-its-gateways-ends-leases.md)
- [A relay that was cut off just after its start had a lease without end](bug-a-lease-without-end.md)
- [A promise that was left over stopped every denial in a slow fleet](bug-a-leftover-promise-stopped-every-denial.md)
- [A line that was put back after a join removed its relay](bug-a-line-put-back-after-a-join.md)
- [A line that was put back was told to delete its key](bug-a-line-that-was-put-back-was-told-to-delete-its-key.md)
- [A reload that moved the directory left the overruled ones behind](bug-a-moved-directory-left-overruled-ones-behind.md)
- [Adding a site makes relays that have just started unready](bug-a-new-site-makes-young-relays-unready.md)
- [A paused registrar holds up the restart of a host that does not need it](bug-a-paused-registrar-keeps-a-crashed-host-down.md)
- [A stored promise and patch outlived a serial that was too high](bug-a-promise-and-a-patch-outlived-a-high-serial.md)
- [A proxy got the limits of an old folder, and mail expired early](bug-a-proxy-got-an-old-folders-limits.md)
- [A recorded join could be replayed without the token](bug-a-recorded-join-is-replayed.md)
- [A relay without a lease raised `MeshlineReloadRejected`](bug-a-relay-without-a-lease-had-rejected-its-files.md)
- [A reload took a new place for the directory, and wrote nothing there](bug-a-reload-moved-the-directory-and-wrote-nothing.md)
- [A removed relay's key, and its name, came back](bug-a-removed-key-and-name-came-back.md)
- [`renew` in the middle of an upgrade stopped every later denial](bug-a-renewal-in-an-upgrade-stopped-denials.md)
- [A publisher's key that had been replaced signed again](bug-a-replaced-publishers-key-signed-again.md)
- [A restart of `relay --join` undoes a rotation of the fleet secret, and `status` shows nothing](bug-a-restart-undid-a-rotation.md)
- [A host that missed part of a rotation comes back with the wrong secrets](bug-a-returning-host-kept-a-dropped-secret.md)
- [A host of `relay --join` can't restart while a secret is being replaced](bug-a-rotation-keeps-a-crashed-host-down.md)
- [A second directory cut a removed relay's grace short](bug-a-second-directory-cut-a-removals-grace-short.md)
- [A setting that did not fit, or a hung disk, stopped denials](bug-a-setting-or-a-disk-stopped-denials.md)
- [A setting that was taken off its line beat `--lanes` and `--relay-mbps`](bug-a-setting-taken-off-its-line-beat-the-options.md)
- [A setting that was taken off its line was made again](bug-a-setting-taken-off-its-line-came-back.md)
- [One silent relay delayed the minter's keys and denials](bug-a-silent-relay-slowed-the-minter.md)
- [Running relays that are paused or cut off miss denials](bug-a-site-that-is-cut-off-misses-denials.md)
- [A site that was put back lost its place as a neighbour](bug-a-site-that-was-put-back-lost-neighbours.md)
- [The id of a removed site was used again at once](bug-a-sites-id-was-used-again.md)
- [A space in a site's name made voters of relays that had never run](bug-a-space-in-a-sites-name-made-voters.md)
- [A split site loses its leases if most voters are at sites that it has no link to](bug-a-split-site-in-a-ring-loses-its-leases.md)
- [A minter or a store whose log could not be written hung or crashed](bug-a-stalled-log-stopped-the-minter.md)
- [A relay behind a starved link kept its lease without a denial](bug-a-starved-link-hides-a-denial.md)
- [A denial that was confirmed on disk could not be read at a restart](bug-a-stored-patch-could-not-be-read.md)
- [`--after-theft` was undone by the next command](bug-a-thiefs-directory-was-merged-back.md)
- [A TURN secret of any text stopped every join](bug-a-turn-secret-of-any-text-stopped-joins.md)
- [A typo in the operator's file stopped a running registrar's upkeep](bug-a-typo-stopped-the-registrars-upkeep.md)
- [`publish --wait --to TUNNEL` fails in a fleet with `--open-admin`](bug-a-wait-through-a-tunnel-has-no-token.md)
- [After a new publisher's key, a relay without seeds that loses its state does not start](bug-an-empty-relay-after-a-new-publisher.md)
- [A crashed ephemeral host that returns with another site is refused](bug-an-ephemeral-host-can-not-change-its-site.md)
- [An error about the private key names the certificate's file](bug-an-error-named-the-wrong-pem-file.md)
- [A removal that was interrupted could not be run again](bug-an-interrupted-removal-stopped-the-fleet.md)
- [An editor's old buffer undid a colleague's denial](bug-an-old-buffer-undid-a-denial.md)
- [An old folder asks a relay that has moved at its old address](bug-an-old-folder-asks-a-moved-relay-at-its-old-address.md)
- [An old folder undid a colleague's change of a cell's limits](bug-an-old-folder-lowered-a-cells-limits.md)
- [A relay of `61ee3f41` that was cut off admitted a denied user](bug-an-old-relay-missed-a-denial-in-an-upgrade.md)
- [A relay that returned after `--serial` erased later denials](bug-an-overruled-relay-returned-and-erased-denials.md)
- [`publish --serial` dropped denials that the relays showed](bug-an-overruling-dropped-denials.md)
- [After `publish --serial`, `deny --wait` no longer asks a forgotten relay](bug-an-overruling-lost-the-forgotten-relays.md)
- [`--serial` still dropped confirmed denials](bug-an-overruling-took-the-fleet-for-an-ancestor.md)
- [A change that was not confirmed could not be undone](bug-an-unconfirmed-change-could-not-be-undone.md)
- [A host whose first join was not confirmed can run unlisted for good](bug-an-unlisted-host-never-exited.md)
- [An unpublished `--relay-mbps` was dropped after a fetch](bug-an-unpublished-option-was-dropped.md)
- [After an upgrade, new calls still waited for the one-file mailbox](bug-an-upgraded-file-was-waited-for.md)
- [Changing the keys of a fleet of two stopped new calls](bug-changing-relay-keys-left-no-voter.md)
- [`relay --check` passes a configuration that can't start](bug-check-passes-what-can-not-start.md)
- [`meshline fleet` and `join` overwrote a relay's directory with an older one](bug-commands-overwrote-a-relays-directory.md)
- [One permanent host that is down for 30 s makes ephemeral hosts most of the voters. If they crash, they can't start again, and the fleet admits no calls](bug-crashed-ephemeral-voters-could-not-start.md)
- [After any change of a capacity, sites with no relay stay first among the neighbours, and credentials name one relay](bug-credentials-named-one-relay-beside-empty-sites.md)
- [Damage just after a relay had stored its directory went unseen](bug-damage-just-after-a-write-went-unseen.md)
- [`deny` vouched for a relay that an earlier command had overruled](bug-deny-vouched-for-an-overruled-relay.md)
- [During an upgrade, `deny` vouched for relays that have no lease](bug-deny-vouched-for-relays-without-leases.md)
- [`enrol` bars an address that nobody removed, and a new token may not lift a bar](bug-enrol-barred-an-address-that-nobody-removed.md)
- [After a join during a typo, `fleet` calls the new relay removed](bug-fleet-calls-a-joined-relay-removed.md)
- [`fleet` erased a list of hosts that was saved with lone CRs](bug-fleet-erased-a-list-with-lone-crs.md)
- [`meshline fleet` makes a change again that was undone in the directory](bug-fleet-makes-an-undone-change-again.md)
- [Four procedures did not work as they were written](bug-four-procedures-did-not-work.md)
- [Four small faults of the commands](bug-four-small-faults-of-the-commands.md)
- [Hosts that waited to join were cut off](bug-hosts-that-waited-to-join-were-cut-off.md)
- [`join` ignored a change of `--ephemeral`](bug-join-ignored-a-change-of-ephemeral.md)
- [The runbook could not change lanes in a fleet of two](bug-lanes-could-not-change-in-a-fleet-of-two.md)
- [New lanes for every relay took the fleet down](bug-lanes-for-all-took-the-fleet-down.md)
- [Most relays could start together without a confirmed change](bug-most-relays-start-without-a-change.md)
- [New relays lacked the fleet's options and secrets](bug-new-relays-lacked-the-fleets-options.md)
- [There was no way back from a stolen publisher's last serial](bug-no-way-back-from-a-thiefs-last-serial.md)
- [One relay with an odd directory cost its whole site's votes](bug-one-relay-cost-its-sites-votes.md)
- [`publish --serial` dropped a cell's renewal, and its mail](bug-overruling-dropped-a-renewal.md)
- [Overruling old disks forgot a former issuer](bug-overruling-forgot-a-former-issuer.md)
- [Paced announcements outlasted the wait of `deny`](bug-paced-announcements-outlasted-deny.md)
- [Part of a large site kept its lease when it was cut off](bug-part-of-a-large-site-kept-its-lease.md)
- [`plan` says that 20,000 calls fit on two cores](bug-plan-ignored-the-cores.md)
- [As process 1, `relay --join` loses an early SIGTERM](bug-process-one-lost-an-early-sigterm.md)
- [`publish` counted the old hosts of relays that it moved](bug-publish-counted-the-old-hosts-of-moved-relays.md)
- [`publish` listed a removed key again](bug-publish-listed-a-removed-key-again.md)
- [`publish` refused lanes that the relays already ran](bug-publish-refused-to-undo-lanes.md)
- [`publish --to` was refused by a relay whose directory was never confirmed](bug-publish-to-was-refused.md)
- [Published admin URLs replaced the operator's own](bug-published-urls-replaced-the-operators.md)
- [Relays that had never run kept a voter from restarting](bug-relays-that-never-ran-kept-a-voter-from-restarting.md)
- [Relays that woke together vouched for each other's old directory](bug-relays-that-woke-vouched-for-each-other.md)
- [Relays without trunks became voters](bug-relays-without-trunks-became-voters.md)
- [Rotating keys, and then restarting relays, ended calls](bug-rotating-keys-and-restarting-ended-calls.md)
- [A relay that got only small datagrams kept its lease, and missed a denial](bug-small-datagrams-kept-a-lease.md)
- [systemd gave a relay up after five seconds](bug-systemd-gave-a-relay-up.md)
- [The check for rotated secrets can refuse right ones, and slows joins](bug-the-check-of-secrets-is-in-the-way.md)
- [The date of `hosts` misled a join](bug-the-date-of-hosts-misled-a-join.md)
- [The Python backend kept an old directory](bug-the-python-backend-kept-an-old-directory.md)
- [The guide's steps for browsers stopped each relay](bug-the-steps-for-browsers-stopped-each-relay.md)
- [`fleet --turn` does nothing to an existing fleet, and says nothing](bug-turn-was-not-added-to-an-existing-fleet.md)
- [Two joins from one address panic `enrol`, which then runs on and does nothing](bug-two-joins-at-one-address-panicked-enrol.md)
- [Two publishers could still lose a change](bug-two-publishers-can-still-lose-a-change.md)
- [Two sites that were put back in the order in which they left lost their link](bug-two-sites-that-were-put-back-lost-their-link.md)
- [`plan` reads `2,000` as 2 calls](bug-two-thousand-was-read-as-two.md)
- [Undoing a change undid every later denial](bug-undoing-a-change-undid-denials.md)

<!-- Written by scripts/journal_index.py. -->
