# A party that rejoined while offline lost its call

Status: mended

**Found by** a tester, on real processes.

**How it showed.** In an admitted call a party was killed, and joined again without state while it was offline for 12 s. The library ended as `lost` if its app had sent a message meanwhile. A new tab did so even without one.
No other run was alive, the clocks were right, and the mailbox was up.

**Cause.** After 10 s without an edge a run is [no fresh start](../../decisions/call-control/only-a-fresh-start-takes-over.md). The library then went on only if it held no message, even when a relay had shown the other run to be the earlier. A page never did.

**Fix.** A page that holds neither a message nor a goodbye goes on by the clocks, as the library does. The library goes on with messages too, if a relay shows that the other run started earlier by more than the round trip to that relay, which bounds its error.

**Tried.** Any order that a relay gives was taken first. `nor_does_one_that_was_offline` then failed: two runs started in the same millisecond, and the offline one seemed the later, since a delay on the way can only make a start seem later.
A fixed margin of 0.5 s came next. The tester's case then failed, in one run of one: its first run had been killed sooner than that after its start.

**What is left.** Relays don't order a party's tabs. So a new tab that sends a message in those 10 s still ends as `lost`, with nothing acknowledged, and may join again. That is [the limit of two runs with no witness](../../decisions/testing/twelve-limits.md).

**Tests.** `one_that_starts_offline_and_says_something_goes_on_if_a_relay_shows_that_it_is_the_later`, and "a new tab that is offline for its first 12 s keeps its call" in `truth.test.mjs`.
