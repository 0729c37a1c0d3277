# A sidecar that was away for 5 s missed the other party's denial

Status: mended.

**Found by** a tester of the clients and connectors, on real processes.

**How it showed.** The sidecar was paused, or down, for 7 s as the other party was denied. 30 s later its state was `admitted`, with no `why` and no media. After 2 s away it was `refused`, as the manual says.
A sidecar that did say `refused` said `waiting` after a restart, and was on the overlay again though the app had given no credential.

**Cause.** Relays kept a refusal for 5 s, and a sidecar learns of it only from the answer to a check. Later checks began a new session, and succeeded. The sidecar saved that it was admitted, and not the refusal.

**Fix.** The sidecar saves a denial. Its edge keeps the denial until it has answered a check with it, for ten minutes at most, and then for the usual 5 s.
So no message changes, and a sidecar of 0.3.0 is told too. Keeping it for ten minutes in any case would have refused such a sidecar's next try, which does not count its dials.

**Cost.** An idle ICE session at one relay for up to ten minutes. A sidecar whose credential has expired meanwhile says `expired`.
One that is away for longer, or whose edge restarts meanwhile, still says `admitted`, as it does whenever the other party has left without a word.

**Tests.** `a_sidecar_that_is_away_as_the_other_party_is_denied_learns_of_that_when_it_is_back` and `such_a_refusal_outlives_a_restart_and_can_be_tried_again_at_once`. Among the findings' cases: `servers/denied.py paused`, `killed` and `restarted`.
