# A flipped index overruled a sound disk, while the third store could not start

Status: mended

**Found by** a tester.

**How it showed.** One store's peer port was taken. The other two lost power, and one bit of the leader's `consistent_index` flipped. The sound disk was set aside, and the receiver got one of two acknowledged messages, with an error.

**Cause.** If two stores are unfit, neither stands down, since the cause is likely not in their disks. That also held for [a database that only claims to be ahead](bug-a-flipped-bit-overruled-two-sound-logs.md).

**Fix.** A database whose mail is all in its log gives way to one fit store, whatever the third does.

**Cost.** If the fit store has an earlier version, it still waits for the damaged one to host. By the code, the cell then stays down until it is upgraded.

**Tests.** `a_flipped_index_stands_down_for_a_fit_disk_though_the_third_is_unfit`, and the case `restores/flip_unfit.py unfit`.
