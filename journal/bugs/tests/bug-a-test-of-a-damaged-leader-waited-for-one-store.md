# A test of a damaged leader failed now and then

Status: mended

**Found by** a run of the tests.

**How it showed.** `a_copy_of_a_damaged_leader_is_replaced_by_one_of_the_sound_store` gave up waiting, three times, on a busy machine. Each time the copy had been replaced.

**Cause.** A store rests for three times as long as a comparison took, and counted the 5 s in which its etcd was starting. So its verdict came 16 s late. And the test waited for the store with the new copy to log that it stays. If the damaged store compares the databases first, that replaces itself, and nothing is left to log.

**Fix.** A store begins to compare once it serves. The test waits for each step in turn, and then for either store's verdict. Each shows that the copy is like the sound store. What it then asserts is unchanged.

**Tests.** That one.
