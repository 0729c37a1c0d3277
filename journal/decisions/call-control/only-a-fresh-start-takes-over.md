# Only a fresh start takes over

**The problem.** Until it had a record, a process answered any rival by bidding higher. One that joined while its cell was down, slept, and woke after its party had joined elsewhere
[ended the live one](../../bugs/call-control/bug-an-earlier-process-supersedes-a-later-one.md), 3 times of 3. Pages ordered their loads by the browser's clock, and
[got it wrong](../../bugs/pages/bug-an-old-tab-followed-a-later-one.md) if that was behind.

**Options for the library.**

| rule | result |
|---|---|
| A process that was paused or offline before its first record ends if it finds any other's | not built. It would end every restart that is paused once, even with its state |
| It ends if the record's stream is later than any that it knew of before, from its state, the other party or a read. So does one that loses the race to write | mended the case. But `nothing_comes_twice_however_often_either_side_restarts` failed: a fresh start lost the race to the write of a *killed* one, and ended, so that none was left |
| The same, but for 3 s after its first read it may lose a race and bid again | chosen. A proxy gives a write up after that long |
| The proxy says whether the record is older than the process's first request | not built. It would also order two that stay awake, but needs a new field and a time in the store |

A start counts as offline after 10 s without a first edge. The 1 s that marks a cut would be wrong there: where UDP is blocked, every start takes longer.

A process that had heard from nobody can't tell an earlier record from a later one. To call that `superseded` would tell the app that the call goes on elsewhere, which may be untrue.
It ends as `lost`, which already means that it may or may not.

**Pages** compare names everywhere, so the clocks stay in the names, and three rules correct them:

- A fresh load that meets a name from its own future takes a greater one. A name from its past, but after its own, is a later load's.
- A storage remembers the last eight writers of its log. One with unacknowledged messages gives them up if it finds another, whatever the names say.
- A load that stood still before its first record ends if it finds a writer that it did not know of.

The third was not enough. The sleeper's notes had the greater name, so the other page took it for the latest, and the live tab yielded before the sleeper had read its log.
Its notes now say that it is delayed, and a page that hears another load does not meet it.

**What is left.** Two processes that both stay awake through an outage are ordered by which reaches the store first
(`known_issue_an_incarnation_that_stays_awake_…`). A new tab that sends a message, and is reloaded before it has read its log, now drops that message if an earlier tab has run, and says so.
