# A stale ticket started a call that its token could not

Status: mended

**Found by** a tester, in the code.

**How it showed.** Both parties came back with tickets of over five minutes, and were admitted anew, though their tokens had expired or their edge had no lease on its directory.

**Cause.** `attach` waived both checks for any ticket. Only then did `CallLeg::new` find it stale.

**Fix.** Such a leg can only rejoin a call that goes on. Until it has, it asks for no reservation, and tells the other edge that it is refused, which only an admitted leg ignores (`edge/admission.rs`). Both parties are refused as `expired`, or as `unreachable` for want of a lease.

**Cost.** A call whose tokens have expired is lost if both parties move at once to relays that take their tickets for stale by mistake. Their clocks must be five minutes ahead, and not by a step that they have seen.

**Telling the app.** The library takes no such refusal for final while it has a ticket, since an edge's clock may be wrong. The parties heard each other's notes, so neither gave up, and their apps were told nothing.
Now a run that came with a ticket, and has been refused and never admitted, is `refused` as `expired` a minute after its start (`is_ticket_refused`). That is as long as it waits for a silent party.

**Tests.** `an_old_ticket_starts_no_call_that_its_token_or_its_edge_could_not` and `parties_that_resume_in_vain_are_told_that_they_are_refused` (relay), and `media/stale_tickets.py`.
