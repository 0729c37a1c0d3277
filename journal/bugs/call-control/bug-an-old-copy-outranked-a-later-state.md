# After a loss of disks, an old copy sent lost messages behind later ones

Status: mended

**How it showed.** In random history 8013544, with full disks and a window of 256, though the window plays no part. A cell acknowledged two messages, and lost its disks. Their sender joined without state, and had later ones delivered.
It then went back to its first state, and sent the two again. They came last.

**Cause.** A state was judged by the highest turn that anyone knew. A cell that has lost its records gives turns out again, so the old state's own could be the highest.

**Fix.** A state that has had a stream, and carries messages over, gets `StaleState` if the record is any other state's (`is_outdated_by` in `caller/src/control/succession.rs`).

**Cost.** If a restore brings back the record of a state from before this one, this one is called old too, if it has unacknowledged messages.

**Test.** `an_old_copy_sends_no_lost_message_…` in the caller's `stores.rs`.
