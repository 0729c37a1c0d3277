# What filled a store's file system took its reserve too

Status: mended

**How it showed.** In one run of `etcd_on_full_disks` at `2cbbbe1`, etcd exited on all three stores. The cell was down for 12 s, and no sender got `DiskFull`. Nothing acknowledged was lost.

**Cause.** [The reserve](bug-full-file-systems-gave-no-error.md) raced with the program that filled the disk. One etcd wrote before its store had given the reserve up.
Another store gave it up while the disk was still being filled, and so lost it. Both times etcd failed on its database, which is a sparse file: a write inside it can need a new block.

**Fix.** While there is space, a store allocates the whole of that file, and 4 MiB beyond its end (`store/disk.rs`). Nothing else can take those blocks. etcd does the same for its log.

**What it cost.** About 20 MiB more on each disk.

**Limits.** An etcd that restarts on a disk with no space at all, or uses up what is allocated, still exits. So can one on a file system that copies on write.
That is the README's known issue of a node whose file system is full.

**Test.** `a_store_whose_reserve_is_taken_too_goes_on_serving` (store).
