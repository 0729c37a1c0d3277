# An heir adopts all its TURN clients in one turn

Status: mended.

**Found by** a tester of the design of the stock clients' code, in 0.3.0. [The report](../../experiments/a-review-of-the-stock-clients-code.md) has the method.

`turn_lockstep.py takeover`: about 4,000 allocations with 518 to 545 sparse calls, at a floating address whose holder is killed.

- The heir's longest turn took **46, 67 and 57 ms of processor time** in three runs (107 to 173 ms by the clock, on shared cores). Peers begin to suspect a trunk at a little over 20 ms. I take it to be `begin_term`, which has no batch limit, and which decodes every record on every worker. I did not profile it.
- The lane was then held up for 22, 19 and 16 ms at **9.9, 19.9 and 30.0 s** after the kill; in the second run only at 10.0 s, and in the third never for over 15 ms. So this part is small at this size. All calls ask for a ticket together, since `REVIEW_EVERY` and `TICKET_EVERY` have no jitter and `Overlay::advance` has no limit. The edge has both (`in_about`, 32), and ICE has a limit (64).

Every call was heard afterwards. This may be part of the open find that a full site's TURN calls are silent for 6 s after a crash on hosts that stall; I did not show that. The relays had no real-time priority.

**Fix.** A worker reads only the address at the start of each record, and adopts 128 of its own in a turn. The longest records go first, which are those with calls. A client that is heard is adopted at once.
The calls' next tickets are spread over ten seconds.

**Left.** `Overlay::advance` has no limit in a turn, and ICE's parties are still adopted in one.

**Tests.** `an_heir_adopts_a_batch_in_a_turn_and_any_client_that_it_hears`. Among [the findings' cases](../../../tests/outside/findings/README.md): `seams/turn_lockstep.py takeover`.
