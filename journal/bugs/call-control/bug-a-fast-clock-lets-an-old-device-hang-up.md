# A device with a fast clock that hung up offline ends the live call

Status: mended

**Found by** a tester, on real processes. `cc437d93` has it too.

**How it shows.** A party's first device, whose clock is 60 s ahead, starts with no network. The party joins on a second device and talks. The first is hung up, and then gets its network back.
It ends `hung_up`, the second `superseded`, and the other party `peer_hung_up`. A first device that had reached the fleet does no harm.

**Cause.** The two devices' times of starting were compared, since the first has no place in the mailbox's record.

**Fix.** Such a hang-up counts only if [a relay shows](../../decisions/call-control/relays-order-a-partys-runs.md) that the record's writer is the earlier. A run that inherits it works out its age by its own device's clock.
That may have been put right in between, so a writer that a relay has just heard keeps the call in any case.

**Cost.** If no relay knows the writer, the run ends as `lost` and forgets the hang-up, even if that was the later. The other party then ends as `lost` after a minute. An inherited hang-up is also forgotten if an earlier device is still in the call.

**What is left.** The hang-up still counts if the clock was put back between the two runs, and the later device is offline just then.

**Tests.** `nor_if_its_clock_is_ahead` in the caller's `goodbyes.rs`, the relay's `sightings.rs`, and `time/two_devices.py`.
