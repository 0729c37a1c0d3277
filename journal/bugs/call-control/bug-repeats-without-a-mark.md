# A message can come again without its mark

Status: partly mended

**How it shows.** A party joins again while its earlier process is paused or cut off. The later one gets the waiting messages, with marks.
The earlier one then hands up to a window of the same messages to its app, without marks, before it ends as `superseded`.
An app that looks for repeats only among marked messages acts on them twice. Under random faults on real processes, 7 of 270 such takeovers showed it.

**Cause.** A mark says only that an *earlier* incarnation may have had the message. The judge of the random histories excuses a replaced one, since it can't know.
A paused one could know, though. The caller took no message after a pause until it had read its record, but the library went on handing over those in its queue, which is now a whole window.

**Fixes.**

| case | what it did | now |
|---|---|---|
| a replaced process was paused | its window came again | after a pause of over 1.5 s the queue waits for that read too (`Caller::is_waking`) |
| it was cut off | the same | the queue waits while it has no edge, and after a cut of over 1 s for the read. One that ends as `lost` hands over nothing more |
| the cell has lost mail, and the receiver its state | 31 unmarked repeats, with a window of 4 | every message is marked, unless it was written for this very run |
| `connect` without `--window`, after a run with it | 100 of 100 unmarked | it prints the mark if any run has had a window |

**Tried.** A process that was cut off marked its queue. That keeps the repeats, and it warned parties that had never restarted, in 105 of 4,000 random histories.

**Cost.** An app that is behind with its messages gets no more of them during a cut. None of those has had a receipt.

**What is left.** Each of these repeats keeps its `stream` and `seq`, so an app that checks every message is safe.

- A replaced process goes on until it learns of its successor, or notices a pause or a cut. The successor's copies of those messages are marked, but may come first.
- A `--first-join` run never reached the mailbox, and its sender has gone, or the next run says `--first-join` too and has no state. One message comes again. To mark it would mark the ring of every call.

**Tests.** `clients/windows.py woken`, `cut-off` and `narrower`; `queued_messages_wait_after_a_pause_until_the_record_has_been_read` and the one after it.
The judge of the random histories demands a mark on each repeat after `Forgotten`, and so no longer limits the number of marks there.
