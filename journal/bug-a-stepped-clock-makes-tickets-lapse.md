# After a step of a clock, a failover on a full link cuts admitted video

Status: open

**Found by** a tester.

**How it showed.** One relay's clock was stepped 100 s ahead, and its sibling was killed. All 30 calls that failed over were told 50 kbit/s of 1,500, for 3.4 to 6.3 s.

**Cause.** `TicketContents::has_lapsed` (`relay/src/edge/ticket.rs`) compares the writer's wall clock with the reader's, and allows for 2 s between them. The leg gives way, and waits for its own old reservation to end. By the code, tickets from a clock that is ahead don't lapse, and so skip admission.

**Still to try.** This is untried. Trunks know a sibling's clock and its steps. Judge its tickets by those.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `time/clock_and_failover.py`.
