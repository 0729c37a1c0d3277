# A short stall of both its relays moved a caller onto a full link

Status: open

**How it showed.** A change of timing in call control made one case of `a_stall_costs_its_own_delay_and_neither_a_packet_nor_a_move` fail. A caller moved from Toronto to New York for two seconds, and 477 packets were lost. Of 12 seeds it shows in one; before the change, in none.

**Cause.** Not traced to the end. Relays stall for up to 100 ms there. If the edge and its standby do so together, the caller takes its site for dead, and the link to its fallback site is full.

**Tried.** Nothing. The change that exposed it mends lost messages, which is worse.

**Later,** a change in when a fleet is ready shifted the timing again. That seed passes, by luck, and is checked as before. Instead, with stalls of the network, one call of 30 changes its path for no reason, and loses nothing.

**Test.** `known_issue_a_stall_of_the_network_costs_neither_a_packet_nor_a_move` in `crates/testing/sim/tests/full_links/main.rs`.
