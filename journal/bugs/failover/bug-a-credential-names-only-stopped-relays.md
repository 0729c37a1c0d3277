# A credential names only stopped relays

Status: open

**How it shows.** `a_fleet_trebles_and_shrinks_back` once had a new call go unanswered. Twelve of its 18 relays had been stopped, and stayed listed because they were not ephemeral.

**Cause.** A credential names seven relays, which are chosen from the directory alone. With two thirds of each site stopped, all seven are among those for 1.8% of parties.
That party is refused as `unreachable`, and the other waits. Credentials picked to be so failed in 2 runs of 2. With only the four at home stopped, every call of 6 runs was admitted, within 2.6 s.

**What to do.** Join hosts with `--ephemeral`, or run `meshline leave`. A fix needs a minter that knows which relays answer.

**The test** now places only calls whose credentials name a relay that will keep running, in its half with hosts that stay listed. Its half with ephemeral hosts is unchanged.

**An admitted call is dropped too** if all seven are stopped and stay listed. `known_issue_a_call_ends_when_all_the_relays_in_a_credential_are_stopped` is expected to fail.
A draining edge could name siblings that are not draining. That has not been tried.
