# A test of a paused store raced another store's verdict

Status: partly mended

**Found by** a run of the tests on a busy machine.

**How it showed.** `a_store_that_was_paused_amid_a_comparison_judges_its_snapshot_at_once` failed once. With six runs at once on two cores, each took under 90 s and passed. With ten, beside a build, each took about four or five minutes, and three gave up waiting for the verdict.

**Cause.** The other two stores first compare the databases 100 s after their start. In one failure the damaged store did so first, and rightly replaced itself, so the paused one had nothing left to judge.

**Fix.** The test freezes the damaged store's gate, and leaves its etcd running. Its load, its limit and what it asserts are the same. Ten runs at once then passed, in 132 to 169 s each, so under less load than the failures had.

**What is left.** In the other two failures no store logged a verdict within 60 s. That was not traced, and the fix may not cover it. Comparisons that run at once may spoil each other's hashes, or the running etcd may have moved the page before its bit was flipped.

**Tests.** That one.
