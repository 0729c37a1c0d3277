# The random histories seldom lost a call

Status: mended

**How it showed.** Some large batches of histories failed the test's own check that all five endings occur, though no promise was broken.

**Cause.** The missing ending was `lost`, which takes 60 s of silence. No step of a history lasts over 12 s, so it came only by chance: in 3 of the usual 3,000 histories, and in none of some batches of 5,000.
The way in which a lost call settles its messages was therefore hardly tested.

**Fix.** Every twentieth seed also plays a second history, in which one party is cut off for 70 s. It is judged like the others. The first history of each seed, and the check, are as they were.

**Test.** `play_with_a_long_cut` in `crates/core/caller/tests/stories/histories.rs`.
