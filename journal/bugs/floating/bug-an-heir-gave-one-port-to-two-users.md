# An heir gives one relayed port to two users, and each gets the other's call

Status: mended.

**Found by** a tester of floating addresses and TURN's calls on the overlay, in 0.3.0. [The report](../../experiments/floating-addresses-tried-from-outside.md) has the method.

**Promise.** "The receiver ... never gets a packet from another call" (the brief). "A request is answered only once the heir has it" (P249).

**Trigger.** Any move, also an upgrade, of an address with several lanes while new clients arrive. It showed with 4 lanes, 3,000 allocations and 200 new clients a second, 100 ms away. The script has 6, 3,300 and 600.

**Seen.** `port_twice.py kill` and `upgrade`. It showed in 10 runs of 10, mostly at the first move, for 1 to 7 ports. Clients with no delay did not show it, since few are between a challenge and its answer.
Both owners' Refresh succeeds. A media server's packets for the first owner all went to the newcomer (100 of 100). The newcomer's own call on the overlay went to the first owner (100 of 101 packets), and the newcomer heard nothing.
With no move: none, in two runs. `turn_ports_lost_total` counts each.

**Cause.** Each term has an empty table of ports (`AllCommons::of`, `daemon/src/turn/floating.rs`). `Server::adopt` (`turn/src/handover.rs`) marks a port as taken only when its own lane gets to that record.
A lane that is done sooner serves Allocates meanwhile, which a former holder's nonce allows, and draws ports that other lanes have yet to adopt. Both then write the one record `Key::Allocation(port)`.

**The tester proposed:** Mark every `Key::Allocation` of the term as taken when the table is made, before any lane has it. Counts of allocations and of users' quotas are filled in the same late way.

**Fix.** The first worker to begin a term fills the table of ports from all the records (`Ports::inherit`), and every worker calls that before it serves.
A freed port and one that EVEN-PORT keeps now have a record of their own, `Key::Port`, for 150 s. So a new user gets no port that a media server still sends to, and a token is good after a move.
A record that can't be adopted leaves its port in quarantine too.

**Cost.** Two more writes for each allocation that ends. A relay of 0.3.0 skips the new records, so through it the quarantine is forgotten as before.
Quotas are still filled as each worker adopts, so for a few turns a user can exceed one.

**Tests.** `core/turn/tests/stories/overlay/handover/ports.rs`. Among [the findings' cases](../../../tests/outside/findings/README.md): `floating/port_twice.py kill`, `floating/port_twice.py upgrade`.
