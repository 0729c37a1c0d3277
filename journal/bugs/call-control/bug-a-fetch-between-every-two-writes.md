# After a hang-up, each message of a backlog waited for a needless fetch

Status: partly mended

**How it showed.** In the outside stories `stores`, `mayhem` and `parties`, calls took over 40 s to end, and some over 75 s. Their parties keep state, and say 15 messages a second.
Within Europe a receiver was handed one every 130 ms, where it had been 50 to 70 ms before [each message of a burst took a write](bug-repeats-around-a-hang-up.md).

**It hid no stall.** In two whole runs, no call of those three stories went over 0.4 s without a message event in its last 38 s. For `stuck_and_orphaned` that is 1.1 s, and for `late_or_twice` 4.3 s.
The receiver that lacked six acknowledged messages in `late_or_twice` was still being handed them when the story killed it, and had not said `settled`.

**Cause.** The proxies were timed, with a cell in London, Paris and Frankfurt. The rest of the 130 ms is the receiver's disk and the machine's load.

| step of one write | ms |
|---|---|
| the last mile, there and back | 20 |
| waiting for the proxy's worker | 30 to 45 |
| reading the ledger | 4 |
| the write, and a second node's confirmation | 62 to 69 |

A proxy serves one party's requests in turn. Once a party had hung up, it fetched after each write of its record, to see whether it had everything. So the next write waited for that fetch, which can settle nothing while messages wait.

**Fix.** It does not fetch then. It still does every 1.5 s, and as soon as no message waits. With seven such calls, a message now takes about 100 ms in Europe where it took 130, and 165 in New York where it took 195.
Parties that share one of a proxy's eight workers still take 140 ms. It has no cost.

**What is left.** Those stories still fail: with the fix, on seed 177062, no call of four with a backlog in `parties` had ended after 40 s. Nor had two of twelve in `late_or_twice`, where one write to a cell on three continents takes 0.6 to 1.3 s.
In `stores`, on cores that were 80% to 90% busy, the fix gave only a tenth: about 133 ms for 148 within Europe, and 210 for 235 to New York. No call had ended after 75 s, with the fix or without.
In both of its runs with the fix, one or two receivers were killed while they were still working through acknowledged messages, up to 111 of them. None had said `settled`. In the one run without the fix, no acknowledged message was left.

The fix does not seem to be why. In 75 s a receiver in New York takes about 300 messages, so the story fails when more than that are acknowledged and waiting at the hang-up. That depends on when the kills fall.
In the run without the fix one receiver was 429 behind, but it was in Paris. With the fix one in New York was 466 behind. Receivers were also slower before the hang-up in the runs with the fix, but those runs are not alike.
So the story was imitated in simulated time, on 40 seeds, with proxies that serve each party in turn. That imitation was not kept. The table counts receivers, of 80, that still lacked acknowledged messages after 75 s.

| One way to the cell | With neither fix | With this one | Also [reading ahead](bug-a-pause-in-a-backlog.md) |
|---|---|---|---|
| 8 ms | 5 | 2 | 2 |
| 55 ms | 16 | 16 | 16 |
| 55 ms, and 5% loss | 18 | 16 | 11 |

Before the hang-up, all three were handed the same number of messages, within 1%.

- To keep up with 15 messages a second, each may take 66 ms. A write takes 86 ms even in Europe, and the round trip from New York is 120 ms.
- Fewer writes would bring repeats back. Say that two messages are handed over with no write ending between them, and then both parties go back to copies of their state from before. They and the store are now just as if both had been killed before the first.
  After that kill both messages must be delivered, so here both come again. Exactly once comes before speed, so the write stays.
- A receiver that has not hung up writes its record only for stored messages and for its own receipts. Otherwise it waits for a round trip and its sender's write. To write for every message would help the party nearer the cell, but not the other, and was not tried.
- A party's checks, and a page's fetch after each summary, still hold up the next write. A queue of their own at the proxy was not tried: a fetch that overlaps a write of its call often has to be repeated, since two nodes must show the same ledgers.

**Tests.** `a_party_that_has_hung_up_does_not_fetch_…` in `crates/core/caller/tests/stories/stores.rs` counted 151 fetches for 151 messages without the fix.
`known_issue_a_receiver_stays_behind_…` and `known_issue_a_receiver_falls_behind_…` in `receivers.rs` show what is left.
