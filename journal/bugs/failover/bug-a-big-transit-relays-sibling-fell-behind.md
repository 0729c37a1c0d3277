# A big transit relay's sibling fell behind, and suspended calls

Status: mended.

**Found by** a developer, with `meshline bench big transit` once [its runs were valid](../../decisions/testing/a-big-rig-that-can-be-believed.md). Until then it had been put down to the rig.

**How it showed.** Of 40,000 calls, 42 to 53% stayed usable when their transit relay died. Some had gaps of 1.2 to 1.6 s, which breaks promise 1.

**Cause.** The sibling and the edges spent much of the burst on doubling their trunks' stores, in turns of up to 64 ms. In the rig the sibling's lanes also waited for cores.

**Fix.** [A store is a chain of blocks](../../decisions/speed/a-store-of-blocks.md), and the burst's packets are cheaper. [99.98% or more](../../experiments/where-a-big-relays-recovery-goes.md#with-the-stores-in-blocks) now stay usable on a steady host.
On one that is slow it is [still not so](../admission/bug-a-slow-core-spoils-most-calls.md).

**Test.** `a_long_flight_takes_little_more_memory_than_its_bytes_and_gives_it_back`, in `trunk/src/session/store.rs`, holds the store to its blocks. It reads them, so it could not be run against the ring. The time is measured by the benchmark, which CI does not run at that size.
