# A state could be confirmed as saved after its write had failed

Status: mended. It came with [making room in place](../call-control/bug-messages-stop-after-a-full-disk.md).

**How it showed.** It was found by reading, and then shown with a file whose syncs fail.

**Cause.** The system reports a failed write to only one of two syncs that overlap, so saves take turns. Making room also syncs the log, and does so out of turn.
If that sync got the error, the save beside it succeeded, and its checkpoint counted as saved though it was not on disk. That takes a file system that finds out late that it is full, such as NFS.

**Fix** (`state_file.rs`). A save fails if the log has been started afresh since, and the last write has failed. It is tried again, like any other. It costs nothing on a disk that works.

**Test.** `a_sync_does_not_count_if_another_may_have_been_told_of_its_failure`, in `crates/runtime/sdk/src/state_file.rs`. The test before it cuts the power while room is made, and found nothing.
