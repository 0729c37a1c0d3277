# The tickets of a call that had hung up took its bandwidth back

Status: partly mended

**How it showed.** A call hangs up, and another is admitted in its place on a full link. The first call's parties then resume with tickets from before the hang-up, and the second call is degraded.
Tickets from before a call left its edge, or turned its video off, did the same.

**Cause.** A ticket was good for its reservation for 72 s, whatever had become of that. It also says that its call came first, so pre-emption chose the other.
It takes the parties' old state, or their ill will.

**Fix.** The edge that wrote a ticket knows what it still keeps for the leg: it is attached, is away, or left within the last 3 s. The next edge resumes the call and asks (`relay/edge/succession.rs`).
If less is kept than the ticket says, the leg gives way as if its ticket had lapsed, and asks for a reservation of its own. Another relay is asked when the party has just been started, or when a link of its path has no room for it.

**What it cost.** Two new signals, `Resumed` and `Released`. They are best effort, or a caller that attached at every relay would fill a link with them. A party that returns with a ticket of an edge that it left long ago has to be granted its bandwidth again.

**What is left.** An edge that has died or restarted knows nothing, and its tickets are believed. An edge could tell its siblings of each hang-up; that was not built.
A party that lies also gets by with the ticket of an edge that it left under 3 s ago, or on a link that is reserved but not yet seen to be loaded.
Neither signal is repeated, so the ticket is also believed if a full link drops one.

**Tests.** `the_tickets_of_a_call_that_has_hung_up_take_nothing_from_its_successor` and the three after it, in `relay/tests/stories/overbooking.rs`.
`known_issue_nor_do_they_if_the_edges_that_wrote_them_have_restarted` and `known_issue_nor_does_that_of_a_liar_that_comes_just_after_its_successor` are expected to fail.
