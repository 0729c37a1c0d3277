# Copying the log between gates

## The problem

On twenty machines a store node had no vote for 255 s, and a sender waited over 30 s for the mailbox (`30d2e60`,
[the story so far](the-gate-before-etcd.md#a-voter-that-was-no-spare)). Three things added up:

- Every rejoin threw the disk away, even after a power cut of 2 s, and so did every interruption of a rejoin.
- Until a follower has taken its first entries, etcd's leader sends up to a megabyte of them again whenever a heartbeat is answered.
- Our cure for that, starting etcd again, puts the leader back in the very state in which it repeats itself.

## Options

| option | verdict |
|---|---|
| wait longer between restarts, and spare a node whose vote is needed | leaves all three causes. Not built |
| a slower heartbeat | etcd wants five to an election, so this halves the repeats at best. Not built |
| more frequent snapshots, so that one is sent instead of the log | 3.4 keeps 5,000 entries behind each, and has no setting for that. Not built |
| a proxy on the peers' port that drops the repeats | would decode all replication, inside TLS, for ever. Not built |
| let a node with a recent disk keep its vote | under load no disk can be proved to hold all that it acknowledged. Not built |
| the gate fetches the missing entries, and starts etcd on a log that is already level | chosen |

The gate could read etcd's log already. Now it also lends it (`store/copy.rs`), and appends to its own (`store/wal/amend.rs`). It copies in
rounds until one brings under 64 KiB or they stop halving, and only then trades its seat, because the leader's first message starts from that
entry. What is copied is synced each megabyte, so an interrupted copy goes on where it stopped. The restarts are left only for a node that starts
blank, because no gate could lend to it, and a learner now tries the gates' copy at each. We had taken them out altogether, and then such a node
never came to serve in `slow_copy.rs`, once its tests were also run with gates that lend nothing. On a busy machine that test still failed 4 times in 72: the node
was level, so its gate stopped watching, and then its promotion waited behind the repeats. It is now watched until it has its vote, and 96 runs of 96 passed.

**Why it is safe.** The rules for votes have not changed: a node that returns alone still takes a new seat, as a learner, and its log is
written again under that name. Only committed entries are lent. They are added as a follower would add them, so a guest loses no entry
that agrees with the host's. And a learner's disk is built on only if the lender has its last committed entry, with the same digest: term and index
are not enough, since a cell that is founded anew uses the same ones again. So can one that has lost a leader's disk, and so
each copied entry is compared by its digest too.

**A gate lends to four at a time**, since each loan reads the whole log. A fifth waits, and is not refused: a borrower takes a refusal
to mean that its log can't be continued, and throws its disk away.

**What is given up.** A rejoin used to replace a database that was silently damaged. Now only one that makes etcd exit is replaced.

## Measured

Bytes that cross a path of 400 kB/s until the node can stand in for another, in a store of 1,850 letters of 1 kB (`slow_copy.rs`):

| | restarts | copying |
|---|---|---|
| an old disk, 450 letters behind | 2.8 MB | 0.54 MB |
| an empty disk | 2.8 MB | 2.1 MB |

The check from outside on twenty machines, with the same seed and timetable, one run each:

| | `30d2e60` | `8a5fc73` |
|---|---|---|
| verdict | failed | all held |
| senders, of 925, not acknowledged within 30 s | 1 | 0 |
| the slowest sender | over 30 s | 14.9 s |
| longest stop in acknowledgements | 22.3 s | 11.9 s |
| the same, as one machine of callers saw it | 25.2 s | 14.6 s |
| stops of over 3 s, in all | 114 s in 13 | 66 s in 8 |
| those from the three single power cuts | 4 | 0 |
| longest time without a vote | 255 s | 58 s |
| calls hit by a single fault that stayed usable | 870 of 884 | 900 of 917 |

The 58 s were an empty disk: 9 s until the other two served again, 11 s to copy 22 MB and take a seat, and then, 7 s after etcd had started and before it served, the
next fault cut the node off and sent all three to the gate. It kept what it had copied. Two of the eight stops are new: a dark site and a partition
fell while another node was still out after losing its disk.

## Wrong guesses

- That a rehearsal with three nodes and a writer would show the problem. Over the same links, at 55 writes of 1 kB a second and no reads,
  the old gate never restarted etcd. The new one was quicker with a kept disk (out for 3.6 to 5.6 s against 6.3 to 10.7 s, with 2 s dead), and
  the longest stop was 10.7 s against 11.4 s. It showed only that the copy works between machines.
- That the log grows as fast as letters arrive. The check leaves about 50 kB of messages a second for absent parties, and the log grew
  by about 200 kB a second. We suspect puts that are repeated, or that lose a race for the ledger, since each goes into the log with its
  letters. That has not been measured, and is the next thing to look at: every copy would shrink with it.
- That a node could borrow between two starts of etcd, and carry on in the same seat. That went untested at first, and the first test of it
  failed, twice in two runs: the node borrowed 2.3 MB, and had still not served a minute later. As we read it, the leader went on repeating the
  entries that the node now had, and since its log no longer grew, the gate did not see that it was stuck. A learner that has borrowed now goes back to the gate for a new
  seat, and the same test takes under 6 s, six times in six. A guest can't change seats, so it only starts etcd again.
- That the learner whose promotion was stuck (above) hung because nothing new had reached it since its last start. A limit on that wait changed
  nothing: 6 runs of 80 still hung. Logging each look showed the cause.

## Still slow

- Between the start of a learner's etcd and its serving lay 2 to 9 s, and once over 7 s without an end. We have not taken that apart.
- A node more than 10,000 entries behind gets etcd's snapshot, which begins again if it is interrupted.
- A voter that falls behind without being restarted still meets etcd's repeats.
