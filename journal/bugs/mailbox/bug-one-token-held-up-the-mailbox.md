# One token could hold up other calls' mail

Status: mended

**How it showed.** One page put and fetched through every proxy of its cell at once, within its rate. Other calls' puts then took up to 360 ms instead of 30, with the cell on loopback.

**Cause.** Two nodes must agree on a ledger, and one that changes all the time seldom reads the same on both. A proxy's worker tried a batch again until all of it was answered, for up to 3 s, and took no new request meanwhile.
An eighth of the proxy's calls share each worker.

**Fix.** What an attempt leaves open goes into later batches, and takes half of each at most (`etcd/mod.rs`). In one run of the same attack the longest wait was 92 ms.

**What it cost.** After an election, requests that were under way are tried again 30 at a time instead of 60.

**Test.** `a_request_that_fails_again_and_again_holds_up_no_other` (`etcd/mod.rs`).
