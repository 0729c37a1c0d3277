# A message can come again without its mark

Status: mended

**How it shows.** A party joins again while its earlier process is paused or cut off. The later one gets the waiting messages, with marks.
The earlier one then hands up to a window of the same messages to its app, without marks, before it ends as `superseded`.
An app that looks for repeats only among marked messages acts on them twice. Under random faults on real processes, 7 of 270 such takeovers showed it.

**Cause.** A mark says only that an *earlier* incarnation may have had the message. The judge of the random histories excused a replaced one, since it could not know.
A paused one could know, though. The caller took no message after a pause until it had read its record, but the library went on handing over those in its queue, which is now a whole window.

**Fixes.**

| case | what it did | now |
|---|---|---|
| a replaced process was paused | its window came again | after a pause of over 1.5 s the queue waits for that read too (`Caller::is_waking`) |
| it was cut off | the same | the queue waits while it has no edge, and after a cut of over 1 s for the read. One that ends as `lost` hands over nothing more |
| the cell has lost mail, and the receiver its state | 31 unmarked repeats, with a window of 4 | every message is marked, unless it was written for this very run |
| `connect` without `--window`, after a run with it | 100 of 100 unmarked | it always prints the mark |
| a replaced process noticed nothing | it went on beside its successor | it takes a message only under a lease, which the successor outwaits |
| it reached only the sender, and its successor only the mailbox | it took that for an outage (history 47015057) | [its relays tell it](../../decisions/call-control/relays-order-a-partys-runs.md) of the successor, and it waits for the record |
| the cell was in doubt | the successor did not outwait the lease (history 81000199) | its first messages wait too |
| it reached only the sender, and no relay knew of its successor | its window came again | a message that is taken on the sender's word alone is marked, as pages do |
| mail of `84367a9`, and no state | all came again unmarked | all of it is marked |

**The lease** (`control/lease.rs`). The app gets a message only within 0.5 s of a proof that no later run can have had it: a read or write of the record, or a note of the sender if the message was not stored.
A message that may be a repeat waits 0.5 s after it has come. So the earlier run's copy is always the first, and the repeat is the one with the mark. A message that is taken at once has its own note as proof, and costs nothing.
The first form of it failed in one of 100,000 random histories: a replaced run whose edge gave every answer to its successor took that for an outage. The mailbox now counts as silent only while the sender is heard.

**Tried.** A process that was cut off marked its queue. That keeps the repeats, and it warned parties that had never restarted, in 105 of 4,000 random histories.

**The mark in an outage.** A replaced run behind a cut sees just what a party's only run sees while the cell is down. It can wait, mark, or risk an unmarked repeat, and it took the risk.
Now it marks. A party that has never restarted can so get marks: 18 of a backlog of 20 in a story with a slow app, and none with a quick one, whose messages are not stored.
The judge of the histories forbade such marks, and a first trial switched those two checks off. They now leave out only the marks that come while the mailbox is down or out of reach, or a quarter of all packets are lost.
Without that last excuse, 2 histories of 1,500 had a mark too many.

**Cost.** An app that is behind with its messages gets no more of them during a cut. None of those has had a receipt.
After a restart, the first waiting messages come 0.5 s later. An app that is over 0.5 s behind, or is given mail that it had to poll for, waits for a round trip and costs the cell a read.
While neither the mailbox nor the sender answers, it gets no message. If the call ends so, it ends unsettled, and the next run collects them.

**What is left.** Each of these repeats keeps its `stream` and `seq`, so an app that checks every message is safe.

- An answer of the mailbox that took over 0.4 s still counts for 0.1 s, or a distant party could take no message.
- A `--first-join` run never reached the mailbox, and its sender has gone, or the next run says `--first-join` too and has no state. One message comes again. To mark it would mark the ring of every call, so the manual says that the option gives that up.

**Tests.** The caller's `leases.rs`.
The random histories no longer excuse a replaced run. Also `clients/windows.py woken`, `cut-off` and `narrower`; `queued_messages_wait_after_a_pause_until_the_record_has_been_read` and the one after it.
The judge of the random histories demands a mark on each repeat after `Forgotten`, and so no longer limits the number of marks there.
