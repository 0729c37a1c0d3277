# A test of a damaged leader failed now and then

Status: mended

**Found by** a run of the tests.

**How it showed.** `a_copy_of_a_damaged_leader_is_replaced_by_one_of_the_sound_store` gave up waiting, twice, on a busy machine. Both times the cell had healed.

**Cause.** The test was wrong. It waited for the store with the new copy to log that it stays. If the damaged store compares the databases first, that replaces itself, and nothing is left to log.

**Fix.** It waits for either store's verdict. Each shows that the copy is like the sound store. What it then asserts is unchanged.

**Tests.** That one.
