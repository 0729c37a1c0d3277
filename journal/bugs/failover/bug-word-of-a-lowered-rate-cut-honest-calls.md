# An edge's word that a rate was lowered cut the video of honest calls

Status: partly mended

**How it showed.** In stories, an admitted call has a full link to itself, and its edge dies. At the sibling it gave way as if its ticket were old, and its video fell from 1,500 to 50 kbit/s. That happened if:

1. it had lowered its rate and raised it again in one second, or had the name of a call that hung up in that second, or the clocks had been put back since the lowering;
2. it had just lowered its rate, and the new ticket had not reached it;
3. a stolen relay had said, in the edge's name, that it had hung up. That relay had been removed 20 s before.

**Cause.** Edges [tell their siblings](bug-tickets-outlive-a-hang-up.md) of hang-ups and lowered rates (`Lowered`).

1. That counts against all tickets up to its date. Dates are whole seconds of the wall clock, so a later ticket may not have a later date.
2. A ticket for more than was kept lost everything, and not only the difference.
3. Any relay can write that signal in any name and with any date, and it was kept for 74 s.

**Fix.**

1. An edge remembers what it has said. When it writes a ticket against which that would count, it tells its siblings what it keeps now, under the same date.
2. The sibling resumes the call at the rate that was kept.
3. A relay forgets all that others have said of this when any relay is removed or is given a new key.

**What it cost.** In the first case, one more signal to each sibling. No format has changed.
After a removal, the tickets of calls that hung up in the 72 s before it are believed, if their edge can't answer.

The correction was at first sent once. After a clock was put back, its loss counted against every ticket until the clock had caught up. It is now repeated with each ticket for that long.

**What is left.** If a correction is lost and the edge dies before its next ticket, which is 10 s at most, the call has to ask for its bandwidth again.

**Tests.** `a_raised_rate_outlives_its_edge_though_the_siblings_missed_the_first_word_of_it`, and the others in `crates/core/relay/tests/stories/releases.rs`. None shows what is left.
