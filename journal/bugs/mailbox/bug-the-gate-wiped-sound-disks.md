# After a long power cut the gate wiped both sound disks

Status: mended

**Found by** a tester.

**How it showed.** Testers cut the power for longer than `longest_outage_s`. If etcd then took 15 s to load, the power failed again, or the host's database was garbled, the other two disks were wiped. The receiver got 0 of 3 acknowledged messages.

**Cause.** Each attempt to start wrote a later history on the host and its guest. The third disk then counted as empty, and was wiped when it became the guest, even if its log continued the host's: its membership was looked for only since the last snapshot.

**Fix.** A new history goes on a disk only once the cell has recorded it. A guest whose log the host continues is kept, and members are read from the snapshot too. A node waits while the other restarts etcd to let proxies in.
And the gate no longer deletes (`store/aside.rs`): it moves a disk aside, until all three databases agree and the cell's log goes on from the disk's. That is shown by another gate having its last entry, or else by the same history, founding and members.

**Cost.** Space for up to four disks. A store with no room waits.

**Tests.** `a_slow_etcd_after_a_long_power_cut_costs_no_disk`, `a_garbled_host_after_a_long_power_cut_costs_only_its_own_disk` and `a_store_with_no_room_waits_and_deletes_only_what_the_cell_has` (store).
