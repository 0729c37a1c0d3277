# The simulator's short tokens hid worlds that degrade an admitted call

Status: mended

**How it showed.** When tokens gained `since` and `edges`, the longer hello made two pinned worlds break promise 4. The simulator was made to leave those claims out, which hid the failures and mended nothing.

**Cause.** A token's length shifts the timing of every handshake, and so acts as another seed.

**Fix.** The simulator's tokens are real ones again. By then no pinned world that had passed failed with them. `joined-behind-a-full-link` had done so in between; it now keeps promise 4 on its own seed and on 12 others.

Three expected failures passed by luck. Each keeps its seed as a plain test, and the expected failure now tries seeds until one shows the bug:
`admitted-as-its-edge-fails`, `known_issue_a_call_that_begins_as_an_edge_dies_is_not_slowed` (2 seeds of 54) and
`known_issue_a_stall_of_the_network_costs_neither_a_packet_nor_a_move` (2 of 120, and 2 of 18 with four times the stalls, which it now has).

**Test.** `every_pinned_world_is_valid_and_keeps_all_four_promises`.
