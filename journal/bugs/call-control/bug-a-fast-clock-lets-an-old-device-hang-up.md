# A device with a fast clock that hung up offline ends the live call

Status: open

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it shows.** A party's first device, whose clock is 60 s ahead, starts with no network. The party joins on a second device and talks. The first is hung up, and then gets its network back.
It ends `hung_up`, the second `superseded`, and the other party `peer_hung_up`. A first device that had reached the fleet does no harm.

**Cause,** by reading. `has_moved_since_hang_up` compares the two devices' times of starting, since the first has no place in the mailbox's record.

**Tried.** Nothing. A run that was never recorded could give way to any that was.

**Test.** Expected to fail: `time/two_devices.py`.
