# Dependencies had never been checked for advisories

Status: mended, for the Rust crates

**Found by** reading.

**Cause.** The check needs RustSec's database, and the tests have no network.

**Fix.** cargo-deny 0.19.0 was run on a copy of that database, of 1 January 2027 (`4aa6f0f0`). It found no vulnerability, and one crate that is no longer maintained: `humantime`, which reads and prints the times of `trace`. `deny.toml` excepts that.

**What is left.** etcd's Go modules and the tests' npm packages have not been checked.

**Test.** `scripts/check-dependencies`, which needs a network.
