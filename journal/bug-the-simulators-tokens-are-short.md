# The simulator's short tokens hide a world that degrades an admitted call

Status: open

**How it shows.** When tokens gained `since` and `edges`, the longer hello made two pinned worlds break promise 4. The simulator was made to leave those claims out (`without_optional_claims`), which hid the failures and mended nothing.
With that line taken out of `sim/src/loadgen.rs`, those two worlds passed after later fixes, and `joined-behind-a-full-link` broke promise 4. Three expected failures passed, each of which rests on one seed.
No other test of the simulator changed its verdict.

**Cause.** Not traced. A token's length shifts the timing of every handshake, and so acts as another seed.

**What is to do.** Take the line out, trace that world, and give the three expected failures more seeds: `admitted-as-its-edge-fails` in `promises`,
`known_issue_a_call_that_begins_as_an_edge_dies_is_not_slowed` and `known_issue_a_stall_of_the_network_costs_neither_a_packet_nor_a_move`.

**Test.** None yet. `every_pinned_world_is_valid_and_keeps_all_four_promises` showed it once the line was out.
