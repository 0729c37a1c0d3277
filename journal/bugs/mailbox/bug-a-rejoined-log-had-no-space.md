# After a rejoin, a store's log had no space allocated

Status: mended

**Found by** a tester.

**How it showed.** The stores had been restarted one at a time. When another program then kept their file systems full, all three stopped, and acknowledged mail could not be collected.

**Cause.** [The reserve](bug-a-filler-took-the-reserve-too.md) relied on etcd, which allocates each file of its log once, as it makes it. The gate cuts that file at its last record whenever it writes to it, as it does at every rejoin.

**Fix.** While a store serves, its gate keeps 64 MB allocated to the log's last file, as far as there is space.

**Cost.** A restarted store takes as much disk as a new one.

**Tests.** `a_store_that_has_rejoined_hands_out_mail_from_a_disk_that_is_kept_full` (store), and the case `databases/full_after_restart.py restarted`.
