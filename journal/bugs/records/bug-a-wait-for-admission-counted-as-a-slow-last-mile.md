# A TURN client's wait for admission counted as a slow last mile

Status: mended

**Found by** [comparing records with the simulator's judge](../../decisions/operations/records-without-keepers.md).

**How it showed.** A client sent before its call was admitted, and its server held those packets. The record counted them as slow on that client's uplink.

**Fix** (`forward/src/flow/uplink.rs`). The uplink's meter counts no time before the first packet was let go. At first they still counted as slow where they arrived, and five of them made a call of a few seconds unusable. Now that meter does the same (`Meter::of_held`).

**Tests.** `packets_that_waited_for_admission_are_not_slow_on_their_last_mile` and `packets_that_waited_for_admission_are_not_slow_where_they_arrive` (TURN stories).
