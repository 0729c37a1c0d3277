# A refusal by a relay that was cut off ends WebRTC calls that another relay has admitted

Status: mended.

**Found by** a tester of the media path, in 0.3.0. [The report](../../experiments/the-media-path-under-cuts-and-restarts.md) has the method.

`late_refusal.py one-way`, `late_refusal.py both-ways`

**Promise.** "Once a call is admitted, media flows again within 1 s after any single relay or link fails" and "new calls are refused instead of degrading calls already admitted" (the brief). P25: an admitted call ends only by hang-up or denial.

**Trigger.** London's only relay is full. For 3 s it is cut off from the other relays, one way or both, while parties still reach it. Calls that are dialled meanwhile are admitted at Paris or Rome, and media flows both ways. The cut heals.

**Seen.** Within 0.12 s of the heal, 12 of 39 and 14 of 40 flowing calls went silent for good (both ways: 7 and 6 of 42). Every candidate then answered 403, the carrying edge too, so the party had none left.
Earlier single rounds ended 8 of 13, 4 of 11 and 6 of 14. With cuts of 10 s: 0 of 48, for each kind. 0.2.1 does the same (14 of 42).
It depends on the cut's length: single rounds of 1.8, 3.5 and 4 s ended none. Most of those that ended had flowed for 0.5 to 1.3 s. At a site of three relays I could not show it.

**Cause.** The full relay hears of no edge, takes the call for a new one, becomes a second edge with an incarnation of its own, and is refused. As the first candidate it has the highest first epoch (`take_over`, `election/edge.rs`).
`Session::on_lead` (`ice/src/election/mod.rs`) compares only `Lead::order`, so the edge that holds a ticket follows the refused lead, and `follow` calls `note_refusal`. Only a *denial* is checked against the known incarnation. Which message carries the refusal at the heal was not traced.

**Proposed fix.** A lead that is refused for capacity, or is still waiting, must never replace one that has a ticket: answer it with the admitted lead. A refused session should likewise accept a lead with a ticket; now `on_lead` returns at once, so that candidate is lost to the call.

**Fix.** A lead with a ticket outranks one without, whatever their epochs (`Lead::outranks`). Only a denial, or the word of that lead's own edge, takes a ticket away.
A candidate with a ticket ignores such a rival. The edge takes an epoch above the rival's, and tells all candidates. A refused candidate follows that lead, if it comes from the edge itself.

The first plan was to change the order of leads itself. But relays of 0.3.0 would then have disagreed for good, and the other party's edge orders by epochs too. Raising the epoch keeps one order for all.
The rule also covers a rival that is still *waiting*, which the report had only suspected: it took the ticket from the edge that followed it.

With only that, no call of 42 ended, but one was silent for 3.1 s. The rival also tells the *other* party's edge where its party is, and that edge can't compare two incarnations.
It now ignores such a state without admission, for as long as the admitted edge brings the party's packets (`CallLeg::is_rival`).

**Cost.** One more takeover, which moves no media, for each such rival. A candidate that has already answered 403 stays lost to a party that gives it up.

**Tests.** `a_lead_without_a_ticket_takes_nothing_from_an_admitted_call`. Among [the findings' cases](../../../tests/outside/findings/README.md): `failover/late_refusal.py one-way`, `failover/late_refusal.py both-ways`.
