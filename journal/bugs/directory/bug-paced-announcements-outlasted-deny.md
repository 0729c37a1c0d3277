# Paced announcements outlasted the wait of `deny`

Status: mended

**How it showed.** With 140 sites of four relays, a relay whose neighbours were silent took 21.4 s to tell the last of them of a directory. `deny` waited 12.4 s. If that neighbour heard nobody else, it kept its lease meanwhile.

**Cause.** Announcements were [paced](../congestion/bug-late-hosts-kept-each-other-late.md), and the publisher's wait allowed no time for them.

**Fix.** The publisher also waits for one whole round of announcements. It estimates the number of neighbours from the directory. That covers one slow hop. A relay that is several away now [sees the change in link state](bug-a-starved-link-hides-a-denial.md).

**What it cost.** Whenever some relay is not reached, `deny` and `publish` return later: after 10 s with 38 sites of three relays, 22 s with 140 of 60, and 34 s with 140 of four. Nothing changes for relays with up to 24 neighbours.

**Test.** `a_relay_tells_all_its_neighbours_within_the_time_that_a_publisher_allows`, in `crates/core/relay/tests/stories/spread.rs`. It holds the allowance against a replica's pace.
`a_denial_waits_for_a_whole_round_of_announcements`, in `crates/runtime/cli/tests/fleet/confirming.rs`, runs a publisher.
