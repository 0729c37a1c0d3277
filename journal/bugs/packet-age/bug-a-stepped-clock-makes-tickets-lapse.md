# After a step of a clock, a failover on a full link cuts admitted video

Status: mended within a site; open between sites

**Found by** a tester.

**How it showed.** One relay's clock was stepped 100 s ahead, and its sibling was killed. All 30 calls that failed over were told 50 kbit/s of 1,500, for 3.4 to 6.3 s.

**Cause.** `TicketContents::has_lapsed` (`relay/src/edge/ticket.rs`) compares the writer's wall clock with the reader's, and allows for 2 s between them. The leg gives way, and waits for its own old reservation to end. By the code, tickets from a clock that is ahead don't lapse, and so skip admission.

**Fix.** A relay tells its siblings the time every 5 s, and at a step (`Clock`). They judge its tickets by that. After a step it also gives each caller a new ticket.

**What is left.** A ticket from another site is judged by the reader's clock. One that was written before its writer's step is judged by the new time, so a party that was offline just then can still be cut for a few seconds.

**Tests.** `a_ticket_is_dated_by_the_clock_of_its_writer` (relay), and `time/clock_and_failover.py`. Expected to fail: `known_issue_the_ticket_of_a_party_that_was_offline_at_a_step_of_the_clocks_has_lapsed`.
In stories of a failover to another site, a clock that was 100 s ahead cut no video that right clocks kept: such a ticket keeps no path there anyway.
