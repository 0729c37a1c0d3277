# The tickets of a call that had hung up took its bandwidth back

Status: partly mended

**How it showed.** A call hangs up, and another is admitted in its place on a full link. The first call's parties then resume with tickets from before the hang-up, and the second call is degraded.
Tickets from before a call left its edge, or turned its video off, did the same.

**Cause.** A ticket was good for its reservation for 72 s, whatever had become of that. It also says that its call came first, so pre-emption chose the other.
It takes the parties' old state, or their ill will.

**Fix.** The edge that wrote a ticket knows what it still keeps for the leg: it is attached, is away, or left within the last 3 s. The next edge resumes the call and asks (`relay/edge/succession.rs`).
If less is kept than the ticket says, the leg gives way as if its ticket had lapsed, and asks for a reservation of its own. A sibling is always asked, since a party may lie about why it has come.
Another site is asked when the party has just been started, or when a link of its path has no room for it.

An edge that has died or restarted knows nothing. So each edge tells its siblings when a leg hangs up or lowers its rate (`Lowered`), and they remember that for 74 s.
There, a ticket from before a lowering is good for the lower rate.
One that has restarted asks them about its own earlier tickets (`Forgotten`).

**What it cost.** Four new signals: those two, `Resumed` and `Released`. A hang-up sends one to each of up to eight siblings. They are best effort, or a caller that attached at every relay would fill a link with them. A party that returns with a ticket of an edge that it left long ago has to be granted its bandwidth again.

**What we tried.** We also had a ticket give way once its edge had been dead, or running again, for 4.5 s, since the site leaders have dropped its reservation by then. That needs no signals, and beat the old tickets of our stories.
But it also took the bandwidth from honest calls that were away while the fleet restarted, and gave it to newer ones: `when_there_are_too_many_the_calls_that_were_admitted_last_give_way` failed. It was not kept.

**What is left.** A ticket is believed if no relay remembers that its reservation was released. It then looks just like that of an honest party that was away.

- The edge and its siblings have all restarted since, or the edge has and it has no sibling. Only a disk could remember that.
- The party left without hanging up, and its edge has died since. Siblings are not told of that, since every move would then cost eight signals.
- No signal is repeated, and one may be lost.
- A relay has been removed or given a new key since, and the edge has died. Its siblings [then forget what they were told](bug-word-of-a-lowered-rate-cut-honest-calls.md).

A party that lies also gets by with the ticket of an edge that it left under 3 s ago.

**Tests.** `the_tickets_of_a_call_that_has_hung_up_take_nothing_from_its_successor` and those after it, in `relay/tests/stories/overbooking.rs`.
`known_issue_nor_do_they_if_their_whole_sites_have_restarted` and `known_issue_nor_do_those_of_dead_edges_that_the_call_had_left_without_hanging_up` are expected to fail.
No test shows a lost signal, or that lie.
