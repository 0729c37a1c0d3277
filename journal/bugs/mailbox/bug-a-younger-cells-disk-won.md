# One disk of a younger cell wiped the two sound ones

Status: mended

**Found by** a tester.

**How it showed.** A tester gave one store the `data_dir` of a cell that was founded later, and restarted all three. The cell stayed down, and neither sound disk had the mail afterwards.

**Cause.** The latest history won before two disks could outvote one, and nothing on a disk was checked against the cell.

**Fix.** A log whose members are at none of the cell's addresses counts as unreadable. Two logs with one cluster identifier outvote a third before histories are compared (`plan::candidates`). The loser is kept aside until the operator deletes it.

**Tests.** `a_younger_cells_disk_is_outvoted_and_kept_aside` (store), which also gets mail back from that disk, and `a_later_history_outranks_two_disks_only_of_its_own_founding` (mailbox).
