# A join that was killed left an empty key

Status: mended

**Found by** a seeded random test.

**How it showed.** In the random test of two operators, a `join` was killed. Each later one said that `relay.key` was not a key.

**Cause.** The file is created before it is written.

**Fix.** An empty key file is made again.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_join_that_was_killed_as_it_made_its_key_can_be_run_again`.
