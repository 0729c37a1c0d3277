# Telling how long a datagram waited

**The problem.** A relay dated each datagram when it read it. An overloaded one therefore could not tell its own backlog from its link's queue, and discarded the link's feedback.
A halved link makes its ends overloaded, so it was unseen just when it mattered ([the bug](../../bugs/congestion/bug-a-halved-link-spoiled-all-its-calls.md)). The kernel's time of arrival was at hand.

## Where the wait goes

| option | result |
|---|---|
| Add it to the acknowledgement's delay, as the tester's trial did | No change of format. But a sender can't tell an old peer from a new one, so an old peer's backlog would pass for a queue. That delay also bounds the clocks' offset, and a time of arrival errs early after a step of the clock, which would make packets seem younger |
| **A field of its own, after the runs** | Two more bytes, only while overloaded. Older relays read them as an empty run. Its absence says "unknown", which also serves a relay that has dropped datagrams unread. The clocks never see it |

## When it is used

The first build used the wait whenever either end was behind, even for a moment. That was a wrong guess. After a stall of 10 to 46 ms a relay sends a burst, which raises the delay for a moment, and the old blindness had hidden that.
The simulator's `requests-arrive-twice` has such stalls and no congestion on its main link. In three runs the links shed calls 14 times against 3, and promise 4 broke in 9 runs of 30 against 5.
That build also had the trial's two other rules at all times: a cut is confirmed if delay went on rising, and the curve waits unless 80% of its rate is sent. They were not tried one by one.

So all of it now applies only while an end says that it is overloaded. A stall blinds a link for at most 50 ms, as before. The pinned worlds that had failed pass again.

## The sender's own lateness

A stall between a sender's clock and its send looks like a queue, and the trial had lost the excuse for it. Excusing everything while timers are late would blind an overloaded lane again.
So only the datagrams of a turn that was followed by 20 ms of absence are excused (`late_sends.rs`). Guessing those turns from the missed timer's deadline failed the test of a starved sender; they are now remembered.
