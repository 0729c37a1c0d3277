# A `--serial` that failed overruled later changes

Status: mended

**How it showed.** An operator who reached no relay tried `publish --serial 100`, which failed. Somebody else then denied a user. The first operator's next plain `publish` undid that denial, and said nothing.

**Cause.** The operator's file got its new head before any relay had promised or taken it. From then on it looked newer than anything that the fleet had.

**Fix.** With `--serial`, the file is written only once a relay has taken the directory.

**What it cost.** If the command dies in between, the next `publish` is refused as out of date.

**Test.** `a_serial_that_reached_no_relay_overrules_nothing_later`, in `cli/tests/fleet/confirming.rs`.
