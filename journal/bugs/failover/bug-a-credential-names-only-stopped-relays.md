# A credential names only stopped relays

Status: mended for the library; open for WebRTC

**How it showed.** `a_fleet_trebles_and_shrinks_back` once had a new call go unanswered. Twelve of its 18 relays had been stopped, and stayed listed because they were not ephemeral.
An admitted call was dropped too, if all seven relays of a credential were stopped.

**Cause.** A credential's relays are chosen from the directory alone. With two thirds of each site stopped, all seven are among those for 1.8% of parties in sites of six, and for 5% in sites of 60.

**Fix.** [An edge names siblings that are in service, and a credential has spares](../../decisions/operations/calls-whose-relays-are-stopped.md).
The test, which had been made to skip such credentials, takes any again.
[The minting service](../../decisions/clients/a-service-that-mints.md) gives a new call running relays, for every kind of client.

**What is left.** A stock WebRTC client knows only its candidates, which may all stop after they were minted. A renewal can't name others. The service needs open admin ports to know of a stop, and about a minute in a fleet of 8,400.
Where a backend mints by itself, there is no help for a new call from such a client, from one that has only TCP, from a library of `61ee3f41`, or without spares.
Join hosts with `--ephemeral`, or run `meshline leave`.

**Tests.** Those in `minter/src/mint.rs`, `relay/tests/stories/stopped_relays.rs`, and `calls_go_on_and_begin_though_all_the_edges_in_their_credentials_are_stopped` on real processes.
