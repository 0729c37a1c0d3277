# Storing less

## The problem

The manual said that a cell holds a day of 400 calls a second, so that the target needs 43 cells. Its benchmark played calls that were answered within 300 ms, of which one in twenty stored a message.
Real calls ring first. These were counted at the proxies of `6a4c57e6`, with real pages and the real library: a message of 200 bytes, 8 s of ringing, an answer, ten more messages and a hang-up.

| | puts | fetches | keys left | bytes left | for how long |
|---|---|---|---|---|---|
| what the manual assumed | 4 | 16 | | 300 | 78 minutes |
| library | 8 | 23 | 4 | 650 | 78 to 173 minutes |
| library, nobody answers | 4 | 11 | 5 | 540 | 25 hours |
| page | 22 | 41 | 8 | 1,920 | 25 hours |
| page, nobody answers | 5 | 13 | 5 | 1,120 | 25 hours |
| page, with a message of 4 kB | 27 | 41 | 18 | 7,040 | 25 hours |

With 219,000 pages' calls a node had 1.75 million keys and 2.1 GB of heap. So a cell held a day of 4 to 28 calls a second, and the target needed 600 to 4,600 cells.

## The options

| option | why not, or why |
|---|---|
| [Another engine](openraft-and-fjall.md) | Five times cheaper, but its safety rule has had no review |
| Keep missed calls' mail for 78 minutes | It breaks the promised day |
| Only delete collected mail at once | Missed calls alone leave 15 million keys at 170 a second |
| Shelves of their own for mail | A call's first requests would read a third less. But a sweep of an earlier store, the guard and the audit would all need to know a new kind of key |
| **Pack fragments into their ledger's value, as that is shelved** | A shelf's checksum, conditions and expiry then cover the mail too. The gate did not change |

## What each change gains

The counts are of real calls, as above.

| change | before | after |
|---|---|---|
| A message is stored at once if the mailbox has nothing of its receiver | acknowledged after 530 to 780 ms | 180 to 290 ms, on a busy machine |
| A ringing party polls every 5 s. The library's pause doubles up to that | 11 fetches in 8 s for a page, 9 for the library | 5, and 6 |
| A page does not fetch the other's summary of a receipt | 20 fetches for ten messages | 10 |
| A page's goodbye is its last summary, and no fragment | 5.6 puts, 5.6 fetches, 4 keys and 730 bytes | 2 puts, 2 fetches, no key |
| That summary says in clear that it has hung up, and how much it has collected | its call stays whole for two days | 12 bytes after 78 minutes |
| Packing | 2 keys for each fragment, for up to 25 hours | none, from about 20 s after the hang-up |
| Packed mail that was collected goes when both have hung up | 460 bytes for 78 minutes or more | for those 20 s |
| `big-relay.toml` has its cell in one site. It had spanned a link of 900 ms | a message's p99 was 0.45 to 2.4 s, by which store led | 0.16 s, in an earlier trial with 400 calls |

A page's call now takes 18 puts and 21 fetches. The aim was to halve both, and **the puts miss it.** Eleven are the sender's summaries of receipts.
Without one, two pages that both lose their storage could have an acknowledged message again with no mark, so they stay.

We had also meant to drop the package's own offer from missed calls. It was never stored: the 4 kB in the table above were a message of the app's.

## The result

`meshline bench store --rate 170 --held 51` fills a cell with all that two days of such calls leave, and plays more. Four calls in five are between pages, one in five is missed, and each begins with 200 bytes.
The stores shared four cores of a quiet EPYC, and one virtual disk. A fill takes over three minutes, so each row is one run. No answer was wrong, and 12,000 callees of the filled missed calls got their mail in each.

| run | calls a second | a put's p99 | database | heap of a store |
|---|---|---|---|---|
| steady, 100 s | 170 | 251 ms. It was under 135 in 17 stretches of 5 s, and 313 to 631 in three | 4.9 to 5.0 GB | 5.8 GB after the fill, and 1.05 GB from 80 s on |
| the same, beside a second cell on that disk | 170, with 47 turned away | 500 ms | 5.1 GB | 1.1 GB |
| that second cell: 510 for a minute, and a leader's crash | 4,054 of 42,670 turned away | up to 3.4 s; 1.1 s at the crash | 5.2 GB | 1.8 GB |
| the same alone, with fewer compactions | 490 to 520 for 35 s, and then 63; 2,076 of 61,370 turned away | up to 0.2 s, and then 2.6 s | 5.6 GB | 2.9 GB |

After the crash all three stores served again within 25 s. An empty disk was not tried at this size, nor was a comparison of the databases.
The fill's ended calls are unknown to the stores' guards, which by arithmetic would take 0.6 GB more.

**So that cell held 170 calls a second within its quota and heap, but missed the p99 of 150 ms, and the minute at three times its rate.** [Smaller batches of compaction](#compaction) mended both. The aim of 400 would need 12 GB.
With first messages of 4 kB, the day's missed calls alone would be 18 GB at 170 a second, in any engine.

## Compaction

Every long wait came with a compaction. etcd applies no write during one of its batches, which had 5,000 keys, and shelves of 19 kB make those slow.

| tried | result |
|---|---|
| Fewer compactions, in the commit "Compact a cell that is over half full less often" | Worse. For 85 s the p99 was 43 to 99 ms, and then one compaction halved the rate for 15 s, with a p99 of 1.7 s. We had guessed that their number mattered, and not their size |
| Batches of 500 keys | Kept. In a cell of 1.8 GB on a busy machine, a batch took 3.7 ms and not 27. A put's p99 stayed under 110 ms through a compaction. Those took about four times as long |

The small batches were then measured in a full cell, with `da657ad9`, on the same kind of machine. Nothing else that the cell does had changed. Each row is one run.

| run | calls a second | a put's p99 | database | heap of a store |
|---|---|---|---|---|
| steady, 150 s | 170, and none turned away | 69 ms (251 before). The worst 5 s had 147 | 4.9 to 5.3 GB | 5.9 GB after the fill, and 1.0 to 1.2 from 75 s on |
| 510 for a minute | 494 to 525, and none turned away (63 at worst before, and 2,076) | 84 to 202 ms, by stretches of 5 s | 5.6 GB | 6.0 GB after the fill, and 2.3 at the surge's end |
| the leader's crash, 10 s after that surge | 155 for 5 s | 1.3 s for 5 s, and then 160 to 240 ms. The longest wait was 1.86 s | | 2.2 GB |

All three stores served again within 30 s of the crash. No answer was wrong, and 92,937 calls were read back.
With `0a16e932`, a follower was then killed and given an empty disk (`--fault empty-disk`), in one run. It served again within 30 s, no call was turned away, and no answer was wrong.
**Requests waited up to 0.6 s as the old disk was deleted, and 1.3 s near the end of the copy,** where the manual says 0.2 for a follower. All three stores shared one disk and four cores, which may be the cause. Over the 140 s a put's p99 was 126 ms.
The heap fell to 1.4 GB, and had risen steadily to 2.5 when the run ended. That was not traced.

The fill writes two days of calls in three minutes, and Go returns that heap over a minute. A cell that fills in real time has not been seen.

**So storing less reaches the figure, and [the other engine](openraft-and-fjall.md) is not needed for it.** Only the aim of 400 would need more.

## Earlier programs

A proxy of `6a4c57e6` would answer that a packed fragment has expired. So a ledger with packed mail has its checksum inverted. That proxy takes it for damaged and gives no answer, and an earlier store carries it along unread.
Our first plan packed every idle ledger. With the stores upgraded first, no proxy could then have read them. So a ledger is packed only if an upgraded proxy wrote it last.

## What went wrong on the way

- A goodbye in a summary was at first never acknowledged. It would have stayed in the page's storage, and the next load would have taken it for unheard. It now passes the same fence as a stored one.
- A load with old storage learned of the other page's hang-up only from the goodbye's fragment, and so ended as `superseded`. A test caught that.
- A new tab's first fetch now often finds that mail is gone, since its party has collected it. Four such answers before it had read its own record would have been reported as a loss. They no longer count.
- The library's slow poll first began at once. That moved one story, in which an expired copy ends in time only if it loses all answers for 5 s by chance. A pause that doubles is less code, and leaves a call's first two seconds as they were.

## Tests

`a_missed_call_has_no_key_while_its_mail_waits_and_no_mail_once_its_callee_has_come` and `packed_mail_expires_and_its_receiver_is_told` (mailbox), `traffic.test.mjs`, and the cases of `restores/packing.mjs`.
The stores in both clients' random histories now drop collected mail at once.

| on real processes, in a cell that shelves at once | result |
|---|---|
| upgraded from `6a4c57e6` under calls, with both versions' pages | 432 calls, of which 254 were missed. None went wrong |
| eight kills and pauses of stores, four with an empty disk | 293 calls, and none went wrong |
| a tester's storm of faults, with every kind of client | no message was lost. Its checker failed one page's run, which ended as `lost`, and again in a repeat. There the cell was in doubt, the page was reloaded with unacknowledged messages, and the other had a new storage: [the documented ending](../../../docs/use/pages.md#call-control) |

These ran later on fresh seeds, on a crowded machine. No acknowledged message was lost while a copy was left.

| | result |
|---|---|
| the pages' histories, 600 seeds; the stores' random faults, 2 seeds | passed |
| the library's histories, 2,000 seeds | one had a needless `may_be_repeat`, which its judge does not excuse (8704435) |
| the tester's storm, seeds 870411 and 870413 | **both failed** on one page's run each, of 219 and 288 runs. Both were that documented ending, after two stores had got old or empty disks |
| the same with disks lost, 870412 and 870414 | the first passed. **The second failed:** a party that had not yet been admitted restarted after its token of 8 s had expired, and [was refused](../../bugs/call-control/bug-a-ringing-party-that-restarts-is-refused.md) |
