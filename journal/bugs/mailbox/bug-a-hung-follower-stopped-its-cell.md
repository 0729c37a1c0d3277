# One follower's hung disk stopped the whole cell

Status: mended

**Found by** a tester.

**How it showed.** A tester held up the syncs of the follower that all proxies list first. Nothing was acknowledged for 60 s, and all three gates said `serving`.

**Cause.** A node counted as healthy if its status named a leader, which it goes on doing.

**Fix.** Proxies and the gate also ask the node for a linearizable read, twice a second (`etcd/contact.rs`). One that has not answered in 3 s is passed over, and is not reported as serving, until it answers.

**Tests.** `a_proxy_passes_over_a_follower_that_answers_no_request` (store). It swallows what the follower sends, which has the same effect and needs no tracer.
