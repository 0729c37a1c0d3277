# A store that served quickly could put off its first comparison

Status: mended

**Found by** a reading of the code. No run is known to have shown it.

**Cause.** A disk that may be a backup is compared at once, and any other after 100 s. The scrubber asked which it had only after reading the log, and the gate forgets that once it serves.

**Fix.** It asks first.

**What it did not explain.** `an_audit_that_fails_does_not_evict_the_only_sound_database` (store) failed in five runs of ten, in a build without optimisation on an overloaded machine.
That test flips a bit in two running stores' files. In four of the five, only one database had the flip afterwards, and in the fifth the two differed. With optimisation it failed in 2 of 10, and in 2 of 12 with an earlier program.
etcd can move the page between the search and the flip, so the test now pauses each store for that. It then passed 24 runs of 24.

**Test.** None forces the race.
