# Half-way through an upgrade, one damaged database keeps the cell down

Status: mended

**Found by** a tester.

**How it showed.** All three logged that another store starts first, for the 100 s that were watched.

**Cause.** A gate whose etcd can't start says so in a new field, and still shows its log. Earlier gates ignore that field, and waited for it to host.

**Fix.** Beside an earlier gate, a store that stands down shows no log, as that version did.

**Tests.** `an_unfit_disk_that_stands_down_hides_its_log_from_earlier_gates` (`store/plan.rs`), and the case `restores/restores.py mixed`.
