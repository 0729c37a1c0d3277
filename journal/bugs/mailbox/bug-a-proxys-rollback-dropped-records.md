# Rolling a proxy back made acknowledged mail undeliverable

Status: mended

**Found by** a tester.

**How it showed.** A tester rolled proxies back to `84367a9`, had a sender say one more thing, and upgraded them again. Its receiver got none of three acknowledged messages.

**Cause.** That version skips a ledger's record as it reads, and writes the ledger back without it. A receiver finds its sender's stream by the record.

**Fix.** Each record is also kept under a key that no earlier proxy touches. A ledger that has had a record and lacks it takes it from there, unless fragment 0 shows that a later one was written.
Fragment 0 alone is not enough, since a record is sealed with its version. A form that `84367a9` refuses would also be refused by `857a11e`, and so stop a rolling upgrade.
If the record was written through an earlier proxy there is no copy. The store then answers `Unknown` until the sender writes another. The one file keeps no copy, since it acknowledges nothing.

**Cost.** One more key for each sender, written with each record.

**Test.** `a_record_outlives_a_put_by_a_proxy_that_knows_no_records` (`etcd/mod.rs`).
