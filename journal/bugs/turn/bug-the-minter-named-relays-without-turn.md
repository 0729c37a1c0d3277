# The minter named relays that serve no TURN

Status: mended, where the minter reaches the relays' admin ports

**Found by** a tester.

**How it showed.** TURN was turned on for a fleet's new relays only. In 3 to 7 answers of 20 from `/v1/turn`, neither server worked.

**Cause.** The directory does not say who serves TURN, and the minter chose among all relays.

**Fix.** `/readyz` says so in a header, and the minter passes over relays that have none, to other sites if need be. With none at all it answers 501.

**What is left.** A relay of 0.2.0, or one that has yet to answer the minter, was still taken to serve TURN.
Since 0.3.0 such a relay is passed over, if some relay has said that it serves none and two have said that they do (`a_relay_that_has_not_answered_is_no_turn_server_…`). Otherwise nothing is known that would choose better.

**Test.** `it_names_only_relays_that_serve_turn` (fleet).
