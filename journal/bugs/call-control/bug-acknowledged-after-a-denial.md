# After one party was denied, the other's messages were acknowledged for nobody

Status: mended

**How it showed.** 610 messages were acknowledged and 16 delivered. The innocent party heard nothing for a minute, and ended `lost` and `settled`.

**Cause.** Edges shut a denied party out of the mailbox, so it could neither store its goodbye nor collect.

**Fix.** Edges pass a denied party's fetches, and a record whose first byte says that it holds a goodbye. They pass no fragment. The other party finds the goodbye at its next fetch, and ends.

**Cost.** A denied token can still read what is stored for it. A denied party that never runs again is like [any that never returns](bug-mail-for-a-party-that-never-returns.md).

**Test.** `a_party_that_is_denied_can_record_its_goodbye_…` in `crates/core/relay/tests/stories/fetches.rs`, and `a_party_that_is_denied_collects_…` in `crates/core/caller/tests/stories/promise.rs`.
