# A state file filled its own disk, and messages stopped for good

Status: mended

**How it showed.** A party with a state file on a disk of 4 MiB had that filled and freed four times, and was killed twice, while both parties sent messages of up to 16 KiB.
After its last restart no more messages passed either way. It ended unsettled, without up to 36 that were acknowledged for it. Or `connect` could not start again, and exited with 2.
That happened in 4 to 6 calls of 8 at `281af36` and `46965a2`, and in none of 8 at `6d78640`.

**Cause.** The disk was full again, of the state file itself. That is a log of up to 4 MiB, and was started afresh only in a second file, for which the first had left no room.
The fault was old. [Recording each receipt of a burst](bug-repeats-around-a-hang-up.md) brought it out: more messages wait, so each record is longer. The seeded histories could not find it, since they have no files.

**Fix.** If no second file can be written, the new record is written over the log's oldest ones, and the rest is cut off once that is on disk. The last record that was synced is never overwritten, so a crash at any moment leaves it.
An append that fails is followed by that at once. Pages keep no log on disk.

A start on a disk that other files have filled is still refused, with status 2, unless the log has such room. The state that it would rely on may never have been synced, and the same command works once there is space.

**Cost.** Three more syncs, only on a full disk. A file system that never overwrites in place may refuse that too, and messages then wait as before.

**Tests.** `a_log_that_has_filled_its_disk_makes_room_for_itself` and the two after it, in `crates/runtime/sdk/src/state_file.rs`. The first case then delivered every message in 16 calls of 16.
The histories now have saves that fail too: `nor_is_it_if_the_parties_disks_fill` and `bursts_both_ways_go_on_after_any_fault`, which found nothing more.
