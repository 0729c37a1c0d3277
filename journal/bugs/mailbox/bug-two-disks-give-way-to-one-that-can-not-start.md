# Two usable disks are set aside for a host that can't start

Status: mended

**Since this was written.** [The host now starts alone first](../../decisions/mailbox/a-host-starts-alone-first.md). Test: `no_disk_is_set_aside_for_a_host_that_can_not_start` (store).

**Found by** a tester.

**How it showed.** Two databases were ahead of their logs, which had all of their mail: backups of running stores, or two flipped bits. The third was garbled. Both set their disks aside for it, it never started, and the cell stayed down. The mail was only in `aside/1`. One flip is enough if a second store can't start for a while.

**Cause.** [A flipped index now gives way to one fit store](bug-a-flipped-bit-overruled-two-sound-logs.md), and a store counts as fit until its etcd has exited three times. A guest whose log is too long to be copied sets its disk aside before its host has started.

**Fix.** None has been tried. A guest could wait until its host's etcd has shown that it starts. The rule was kept, since without it one damaged disk loses the last write. Here all three are bad, and [what was set aside can be brought back](../../../docs/operate/mailbox.md).

**Tests.** Expected to fail: the cases of `restores/both_give_way.py`.
