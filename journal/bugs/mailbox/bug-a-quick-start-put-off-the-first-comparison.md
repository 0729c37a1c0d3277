# A store that served quickly put off its first comparison

Status: mended

**Found by** `an_audit_that_fails_does_not_evict_the_only_sound_database` (store), on an overloaded machine.

**How it showed.** In one run a restarted store served after 0.4 s, and gave no verdict on the databases in 60 s.

**Cause,** by the code: a disk that may be a backup is compared at once, and any other after 100 s. The scrubber asked which it had only after reading the log, and the gate forgets that once it serves.

**Fix.** It asks first.

**Test.** That one, which meets the race only by chance.
