# A state file that was cut short was taken for a sound one

Status: mended

**How it showed.** The outside story `state_files` cut a file to half its length. It was accepted, and its party was then told that its state was out of date, and could not send.

**Cause.** What was left was a sound, older log, as after a torn write.

**Fix.** After each sync, the file's header is given the length that is now on disk. No crash can make the file shorter than that, so a shorter one is refused and left alone, like any other damaged file.
The header is written only after the sync, so it can lag but never lead. A cut within the last write or two looks like a crash, and a file of no bytes like a new one. Both are as safe as any old state.

**Cost.** 16 bytes, and one more page for each sync to write.

**Test.** `a_file_that_is_cut_short_of_what_was_synced_is_refused` in `crates/runtime/sdk/src/state_file.rs`, and `a_state_file_that_was_cut_short_…` in `crates/runtime/sdk/tests/calls.rs`.
That part of `state_files` then held in four runs of four, and broke in three of three without the fix. Its part with a full disk missed its 5 s in two of the four, and in one of the three. In the run that was examined, a backlog of 85 messages took 5.9 s on busy cores, [one for each round trip](../../history/what-the-outside-check-broke.md).
