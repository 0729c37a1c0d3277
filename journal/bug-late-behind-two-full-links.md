# Packets were delivered late behind two full links that grew longer

Status: open

**How it showed.** On seed 2 of `joined-behind-a-full-link`, a call between library callers was delivered 3 packets that were over 400 ms old. One of 12 seeds showed it, and none of 18 with shorter tokens. Since the later changes of timing it is far rarer.
A site's only relay is restarted while both of its links are congested, and each is made about 180 ms longer. The call's party is away at the far site, and then goes home.

**Cause.** Not traced. That relay's trunks begin behind full queues, and may never have seen their links empty. That would be like [a link that has always been slower one way](bug-late-on-an-uneven-last-mile.md).

**Tried.** Nothing.

**Test.** `known_issue_a_call_that_begins_behind_a_full_link_which_then_grows_longer_gets_nothing_late` in `crates/testing/sim/tests/found/clock_offset.rs`.
