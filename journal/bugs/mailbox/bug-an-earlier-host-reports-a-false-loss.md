# A store of the last version reports a loss that did not happen

Status: mended

**Since this was written.** Programs before `61ee3f41` no longer run beside this one, and the disguises for them are gone.

**Found by** a tester, with random faults on stores of two versions.

**How it shows.** All three stores start together. One has an old disk, another's etcd can't start, and the third has `072be367`. All mail is delivered, but earlier calls get an error and end unsettled.
Four such rounds were looked at, and each had these faults and such a host.

**Cause.** That version does not count a disk that has stood down, though its log is there and is covered. It is left with one disk that is no backup. [This version counts it](bug-a-damaged-stores-last-write-was-dropped.md), but the host decides.

**Fix.** If the other two disks are no backups, and the host's log has all of the unfit one's, the store with the old disk tells earlier gates that its own is none either (`store/gate/earlier.rs`).

**What is left.** That store must have this version. If only the unfit one has, it could only keep its disk from standing down. The cell would then stay down for as long as its etcd can't start, though no write is at risk. It ends when a second store is upgraded.
Another tester showed that a host of this version reports it too, if the unfit store has `857a11e`. That version stands down by showing no log, so the host can't see that its own covers it. To count a store that shows no log could hide a real loss, and was not tried. It ends when that store is upgraded.

**Tests.** `a_backup_passes_for_none_only_beside_two_disks_that_vouch_for_the_earlier_host`, and the case `restores/two_versions.py mixed-false-loss`. With `--one-new` it is expected to fail, as is `restores/one_earlier.py unfit`.
