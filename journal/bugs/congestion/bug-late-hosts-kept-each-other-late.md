# Late hosts still kept each other late

Status: partly mended. The collapse is mended; the load can still stay raised

**How it showed.** After [link state had learnt to back off](../failover/bug-link-state-storm.md), 114 relays in 38 sites kept three cores 65% busy. Half of the sites were stopped for 3 s.
The cores were still full 14 s later, and 2% of media was lost. Started all at once, the same fleet admitted no call in 30 s.

**Cause.** Counting each kind of datagram showed five more loops. In each, a late answer causes more messages, to every one of a relay's hundred neighbours.

| loop | a second, in the whole fleet | fix |
|---|---|---|
| After a start or a pause, each relay announced its directory to all, again after 100 ms, and whenever one more voter had answered | about 45,000 | after a burst of 24, one announcement every 40 ms |
| An idle trunk was probed again when an answer was 12 ms late, and soon found silent. A late answer also passed for a longer path, which is news | 16,000 | a host that has itself been late has [patience](../../../docs/design/trunk.md) with idle trunks |
| A relay that waits for a core measures itself as busy, and reported that to every far gateway | about 8,000 | beyond 24 of them, only across links that are in use |
| A late digest drew LSAs that were on their way, and each of those caused another digest | 4,000 | an overloaded host spaces its digests and its LSAs |
| For 5 to 80 s after a false alarm, routine LSAs went round the link, at twice the cost | not counted apart | they take any link that works and is neither lossy nor congested |

**Afterwards.** 90 relays in 30 sites ran on three cores of a crowded machine, which they kept 51 to 93% busy. There were four pauses of half the sites, four CPU hogs, four new directories and three cold starts.
In all 15, every call was admitted and the loss was over within 1.8 s. Ten seconds after a pause or a hog the cores were still 4 to 29 points busier than before.
Callers that have seen a stall have their edge watched, calls stay on their backups, and the end of each hold-down is news. The machine's own speed also varied by about as much.

**What it cost.** For 2 to 5 s after a stall, a host finds an idle link dead later, by three times that stall and 450 ms at most. A link that is being checked for calls waits 300 ms more at most, and not at all after a stall of under 50 ms.
After a longer stall, news waits for up to 25 ms for each site since the leader's last LSA. A relay takes 3 s to announce to a hundred neighbours.
So a new directory reached 144 simulated relays in 1.9 s instead of 1.4. In 140 sites, ten of them with only one link, it took 4.9 s instead of 1.6; a publisher waits about 12 s in such a fleet.
In a large fleet, the first calls over an idle link can choose a busy gateway for a second.

**Tests.** `link_state_backs_off_while_late_hosts_make_news_without_end` in `sim/tests/recovery`: 1,318 probes and 3,605 datagrams of link state a second before, and 630 and 2,494 after.
In the relay's stories, `a_relay_with_a_hundred_neighbours_announces_to_each_in_turn` and `a_busy_relay_reports_its_load_across_the_links_that_are_in_use_and_not_to_the_whole_fleet`.
The collapse itself shows only on real processes, and so does the load that stays raised: no test shows that.
`known_issue_an_overloaded_host_stays_overloaded`, in `sim/tests/starved`, shows [hosts that lack the time for their calls](../../decisions/admission/a-relay-that-falls-behind.md).
