# The tickets of a call that has hung up take its bandwidth back

Status: open

**How it showed.** A call hangs up, and another is admitted in its place on a full link. The first call's parties then resume with tickets from before the hang-up, and the second call is degraded.

**Cause.** A ticket is good for its reservation for 72 s, and no relay remembers a hang-up. The ticket also says that its call came first, so pre-emption chooses the other.
It takes both parties' old state, or their ill will.

**Tried.** Nothing. Keeping the bandwidth for 72 s after every hang-up would leave much of it idle. An edge could tell its site of each hang-up, and those relays could take older tickets for lapsed.

**Test.** `known_issue_the_tickets_of_a_call_that_has_hung_up_take_nothing_from_its_successor` in `relay/tests/stories/overbooking.rs`.
