# A cell on openraft and fjall

**Tried, and set aside for now.** Its code is in the commit "Keep the trial of a cell on openraft and fjall", and builds against `6a4c57e6`.

## The problem

etcd keeps every key in memory, and [a call that rings left keys for a day](storing-less.md). It also needs [a gate](the-gate-before-etcd.md) round files that are not ours.
Of the journal's 127 entries on the mailbox, 50 came from that gate, from etcd's files and quirks, or from the comparisons.

## The trial

780 lines ran the unchanged `rules.rs` as the state machine of three nodes, with the libraries openraft 0.10.2 and fjall 3.1.14.

- **The floor.** At each start a node asks both others for their vote and the end of their log. It takes the highest vote, and votes for nobody below the highest end, itself included. Whatever was committed is on two disks, so that covers it. These 30 lines replace the gate.
- **A damaged disk is an empty one,** since fjall has checksums. There are no second opinions, hashes or audits.
- **Expiry.** Each row has a deadline on a clock that only the log advances, and compactions drop it.

Three nodes shared three cores of a busy virtual machine, with one disk and no TLS. A page's requests were replayed, and every answer was checked. Runs are single, and 6 to 25 s long. Waits are p50 and p99, in ms.

| | etcd at `6a4c57e6` | openraft and fjall | PostgreSQL 15, bare statements | [registers](registers-in-place-of-etcd.md) |
|---|---|---|---|---|
| 350 calls a second | 28, 100; 1.9 cores | 5, 11; 0.45 cores | | |
| most that it kept up with | 550 (44, 165) | 2,200 (21, 228) | 3,450 | 2,400 (94, 477) |
| calls a second for each core | 220 | 1,060; 600 to 790 with compactions | 1,290 | 760 to 880 |
| left by a call, in a node | 3.4 kB, and 10 kB of heap | 1.9 kB; the heap stayed under 0.6 GB | | |
| silence at a leader's crash | 1.5 s | 1.2 s | needs Patroni, and so etcd | one retry |
| rejoin with 0.7 to 1 GB: same disk, empty disk | 8.5 s, 23 s | 0.4 s, 2.3 s | | 21 s for 2 million calls |
| an old disk | the gate | the floor | answered 0 of 1,000 rows | merges both others |

| under faults | result |
|---|---|
| unchanged relays, with real pages and `connect` | 15 of 15 calls whole and settled |
| 145 rounds of kills and pauses of one to three nodes, with one disk kept, old or empty | 65,366 calls read back, none wrong. Whole again within 2.4 s |
| the same without the floor, 26 rounds | 1,298 calls lost, so the checker can tell |
| 30 ms between nodes, 500 calls a second | 47, 65 ms |
| a day made 25 s long, for four such days | the tables stayed at 56 to 116 MB |

## Traps

- **fjall opens a torn copy without a word.** With early tables and late journals, a node that then led lacked 113,168 calls. So every 16th entry leaves a numbered link, and a start checks that chain. The first such check let the oldest links be missing, and lost as much.
- fjall holds up writes while it syncs, so the log needs a thread of its own. A leader with syncs of 100 ms still gave a p99 of 1.8 s.
- openraft warns against `allow_log_reversion` with three voters. Only the floor makes it safe. Turn `enable_leader_restore` off, and pre-votes on.

## Why it was set aside

The floor has had no review and no model check. One bug in fjall could strike all three nodes. Epochs, witnesses, TLS, full disks and overload were not built, and real power cuts and partitions were not tried.
The mailbox is not the main job, so [storing less](storing-less.md) in etcd came first.

By arithmetic, 30 such cells would meet the target. It would add about 3,000 lines, and a release later delete 10,300. No mail need be copied: new cells are founded, and the old ones retire.
