# A message can come again without its mark

Status: partly mended

**How it shows.** A party joins again while its earlier process is paused or cut off. The later one gets the waiting messages, with marks.
The earlier one then hands up to a window of the same messages to its app, without marks, before it ends as `superseded`.
An app that looks for repeats only among marked messages acts on them twice. Under random faults on real processes, 7 of 270 such takeovers showed it.

**Cause.** A mark says only that an *earlier* incarnation may have had the message. The judge of the random histories excuses a replaced one, since it can't know.
A paused one could know, though. The caller took no message after a pause until it had read its record, but the library went on handing over those in its queue, which is now a whole window.

**Fix.** After a pause of over 1.5 s the queue waits for that read too (`Caller::is_waking`).

**What is left.** Each of these repeats keeps its `stream` and `seq`, so an app that checks every message is safe.

| case | unmarked repeats |
|---|---|
| a replaced process that was cut off, or paused for less | its window |
| the cell has lost mail, and the receiver its state. It is told `Forgotten` first | any number: 31 in a trial with a window of 4 |
| `connect` without `--window`, after a run with it | that run's window: 100 of 100 in a trial |
| a `--first-join` run never reached the mailbox, and its sender has gone, or the next run says `--first-join` too and has no state | one |

A process that is cut off could mark its queue, at the price of marks in calls where nobody has restarted.

**Tests.** `clients/windows.py woken` and `cut-off`, and `queued_messages_wait_after_a_pause_until_the_record_has_been_read`.
