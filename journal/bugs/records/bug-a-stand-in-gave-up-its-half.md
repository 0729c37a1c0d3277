# A stand-in keeper gave up its half, and the call had no record

Status: mended

**Since then.** There are no stand-ins now. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**Found by** a tester.

**How it showed.** A relay crashed, came back, and crashed again. One party of each call ended in each absence. Up to 4 of 12 calls had no line, though its sibling had both halves.

**Cause.** Once the sibling had [returned a half](bug-records-are-lost-or-shortened.md), it left the count to the keeper for good.

**Fix.** It leaves only the half. If the other comes to it too, the keeper is gone again, and it logs the call (`Reports::take_count`).

**Cost.** If the keeper was stopped or cut off the second time, it logs its half as well. Both lines name the call. No test shows this.

**Tests.** `a_stand_in_that_has_returned_a_half_counts_the_call_only_if_the_other_half_comes_to_it_too` (relay), and `relays/returned_half_is_lost.py` among [the findings' cases](../../../tests/outside/findings/README.md).
