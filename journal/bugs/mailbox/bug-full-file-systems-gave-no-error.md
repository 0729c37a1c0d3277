# A cell on full file systems gave no error, and no mail

Status: mended

**How it showed.** The check from outside filled the file systems of all three stores (`etcd_on_full_disks`). Senders got no error, and stored mail could not be fetched.

**Cause.** etcd exits when a write fails, and a cell that is down answers nothing.

**Fix.** Each store holds a reserve file, and gives it up when space is short (`store/disk.rs`). If fewer than two nodes have space, the stores mark the cell as full, so that puts of mail get `DiskFull` and fetches work.
They end it when there is space again. One full node stops nothing.

**What it cost.** 16 MiB on each disk. A cell refuses mail while two of its nodes still have up to 256 MiB free. Whatever fills a file system can take the reserve too, and then that node is down as before.

**Test.** `a_cell_on_full_file_systems_says_so_hands_out_its_mail_and_recovers` (store).
