# A party that has been started 1,024 times in a call is never heard again

Status: mended

**Found by** a tester.

**How it showed.** In a crash loop it was admitted, nothing was heard either way, and the other party ended `lost`.

**Cause.** `Seal::open` (`caller/src/seal.rs`) refuses any new salt beyond `MOST_INCARNATIONS`.

**Fix.** The incarnation that was heard longest ago is retired. Only its salt is kept, so that nothing of it can be replayed. The limit is now about a million, which is twelve starts a second for a day.

**Tests.** `a_party_in_a_crash_loop_is_heard_each_time_and_nothing_of_it_can_be_replayed` (caller), and `media/many_restarts.py`.
