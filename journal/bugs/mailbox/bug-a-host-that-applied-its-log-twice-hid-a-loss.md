# A host that applied its log twice lost mail, and nobody was told

Status: no fix is possible for a store of 0.2.0. It is mended in later ones

**Found by** a tester.

**How it showed.** All three stores came back from live copies, each with [an index behind its last leaf](bug-a-database-applied-its-log-twice.md), and with logs too long to rebuild from.
Of 14 acknowledged messages the receiver got 11, no error, and ended `settled`. 0.2.0 does the same.

**Cause.** The replay shifts the host's revisions, so later puts fail their conditions. It also lifts the last stamp, so the proxies' check passed.

The cause is shared with [flipped indexes](bug-a-flipped-bit-overruled-two-sound-logs.md): nothing vouched for `consistent_index`, so the gate could only believe it or give the database up.

**A first fix** only told of the loss. The mail was not recovered, and the other two disks were deleted, though their logs had it.

**Fix.** The index is found from the database's contents (`wal/alignment.rs`). Each entry that writes makes one revision, so the gate looks up the entry that put the last ledger, and counts on from there.
An index is wrong only if it does not fit and another does. If no other disk can host, the gate writes the right one, drops a transaction that the last leaf has half of, and pads the log.
A padded log vouches for no other disk, so those stay aside. No format changes.

**Cost.** Earlier calls are still told of a possible loss, since such a copy may have other tears. Each start reads a few entries again, or the whole log if those don't fit. The operator has two disks to delete.

**Beside 0.2.0.** A store of that version does not see its own tear, and so hosts in place of upgraded ones that do. A tester then got 11 of 14 messages, and no error.
A gate that finds its index wrong now also reports a note that is ahead of any log. A host of 0.2.0 takes that for a loss and records it, and a later one skips it.
The cost is a needless doubt if one index is damaged at a cold start amid an upgrade. The tests are `a_wrong_index_is_a_loss_only_to_a_host_that_does_not_check_its_own` (mailbox) and the case `databases/replayed.py mixed`.

**What is left.** A host of 0.2.0 still loses that mail. If only its own copy is torn, no upgraded gate has a sign of that.
Where the other two have its log or can copy it, they outvote it, and all 14 messages come. Where their backups are older than all of its log, they take its database: 11 came, with no error. So upgrade all three before a restore.
That is a true limit: the old program can't be changed, and to the other two its torn copy looks like a sound one.
Nothing is found if the last ledger is older than the log or than 32,768 revisions, or if etcd's own alarm was raised. An index whose name is damaged is not written anew: that host replays its log, and the loss is told.

**Tried.** Each upgraded gate whose disk may be a backup reported that note, torn or not. The loss was then told. But three sound disks also gave "may have lost messages", though every proxy had outlived them.
A gate reports before it knows who hosts, or whether its log can be continued. So any reboot of the stores amid an upgrade could have put the cell in doubt, and that was not kept.

**Tests.** `a_host_whose_index_is_behind_loses_no_mail_and_the_other_disks_are_kept`, `a_transaction_that_the_last_leaf_has_half_of_is_applied_whole` and
`a_host_that_applies_entries_twice_vouches_for_no_earlier_call` (store), and the case `databases/replayed.py all`, which now demands all of the mail.
The cases `databases/replayed.py earlier` and `earlier-alone` have the tear only in a copy of 0.2.0. With `PURGED=1` the second shows the limit, and `databases/replayed.py one` shows that an upgraded store loses nothing from the same disks.

**Closed** as a true limit: [old programs](../../decisions/testing/twelve-limits.md#old-programs). Its sentence is in [the mailbox's page](../../../docs/operate/mailbox.md#what-no-cell-can-promise).
