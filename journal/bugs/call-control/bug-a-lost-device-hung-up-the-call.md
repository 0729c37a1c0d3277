# A device that was left behind hung up the call

Status: mended

**Found by** a tester.

**How it showed.** A tester moved a party to a second device. After a minute the first gave up, and the other party ended `peer_hung_up`.

**Cause.** `lost` wrote the same goodbye as a hang-up, and the state file kept it.

**Fix.** A lost call stores and collects what it can, and says no goodbye.

**Cost.** With a cell it ends unsettled, since more can be acknowledged for it. A party that joins after the other has rung in vain is not told so.

**Test.** `an_incarnation_that_is_lost_does_not_hang_up_the_call` (the caller's stories).
