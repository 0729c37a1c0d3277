# An audit that failed evicted the sound copy

Status: mended

**Found by** a tester.

**How it showed.** One follower had a flipped bit in a ledger, and a slow link. Another store was paused, and then sent a snapshot by the sound leader. It set that aside, and stayed out.
No two nodes then agreed on the ledger, so three acknowledged messages were withheld until they expired. Beside two databases with the same damage, the only sound one was replaced in the same way.

**Cause.** A whole audit had 100 election timeouts. A timeout or an error counted as "the other is no worse", on which a copy gave way. The audit that would have let it back had the same limit.

**Fix.** An audit that fails gives no verdict, and is made again. A copy gives way only if it is shown to have lost something. Each read has a timeout, and the audit has none.
Each range is kept near one page, since etcd counts all of its keys. A log that can't be read just after a snapshot no longer passes for one without a snapshot.

**Cost.** A copy of a damaged leader serves for as long as its audit takes, and agrees with that leader meanwhile. Before, that ended after 100 election timeouts.
If the third database differs in a way that has lost nothing, such as a key's version, neither it nor the copy is replaced.

**Tests.** `an_audit_that_fails_does_not_evict_a_sound_copy` and `…_the_only_sound_database` (store), and the case `databases/slow_audit.py copy`.
