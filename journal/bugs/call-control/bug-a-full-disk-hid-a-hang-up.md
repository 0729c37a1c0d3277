# A state file that could not be written hid a hang-up for a minute

Status: mended

**Found by** a tester.

**How it showed.** Writes to A's state file failed, and A hung up. B heard nothing, and had no event for 61 s.

**Cause.** Notes announced a goodbye only once it was saved. A's heartbeats went on, so B never read the record, which had it.

**Fix.** They also announce one that is recorded. A party that hears of a goodbye which has not come winds down, and so reads the record.

**Tests.** `a_state_that_can_not_be_saved_does_not_hide_a_hang_up` (the caller's stories), and `restarts/hang_ups.py disk` among [the findings' cases](../../../tests/outside/findings/README.md).
