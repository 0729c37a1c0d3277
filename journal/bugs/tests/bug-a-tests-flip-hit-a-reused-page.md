# A test's flipped bit hit a page that etcd had reused

Status: mended

**Found by** `scripts/test`, on a quiet machine.

**How it showed.** `known_issue_a_store_that_needs_a_snapshot_stays_out_…` did not fail as expected. With 28 runs at once that happened twice in 300.

**Cause.** The test searched a running store's database for a fragment, and then flipped a bit at each place, old copies in free pages included. In both traced runs one store's etcd then panicked on a damaged key, and the store rightly replaced itself.
That left one damaged database, where the test needs two.

**Fix.** The test reads each place again just before it writes there. In 800 runs it found a reused page in 12, and all 800 showed the open bug. Its assertions, load and limits are the same.

**Tests.** That one, and those that share its `flip`.
