# The test rigs did not notice a machine that spins

Status: mended

**How it showed.** A trunk that asked to be woken every microsecond passed every story.

**Cause.** The rigs checked only that a deadline was later than now, and a trunk moves one that is past to the next microsecond. No test mixed the kinds of party in one call.

**Fix.** The rigs of the trunk, the relay and TURN fail after 1,000 such turns in a row. A random test mixes library callers, hand-made ones, WebRTC clients, TURN clients and pages under faults, and limits the turns in each tenth of a second.

**Cost.** About 15 s of the tests.

**Test.** `crates/testing/attack/tests/mixed.rs` plays 20 seeds. Its head says how to play more.
