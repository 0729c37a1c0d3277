# More than the excess leaves a congested link

Status: open

**How it showed.** A link that carries 40 calls falls to four fifths of their load, and there is a way round. Eight must leave, and the story `way_round` allows twelve. On real processes up to 14 did.
In the simulator 13 to 15 did in 4 seeds of 30. In the other 26 the report can't tell, since it counts some calls twice.

**Cause.** Read from the code, and not traced in a run. Shedding aims at 88% of the link's estimate, which is 28.2 calls here, so twelve leave by design (`routing/shedding.rs`).
Calls leave in bands of hash buckets, of two calls on average. A band that straddles the aim leaves whole, and any error of the estimate adds to that.

**Tried.** Nothing. The calls that leave take another path. Aiming higher would leave less slack for those that stay.

**Test.** `known_issue_only_the_excess_leaves_a_congested_link` in `crates/testing/sim/tests/recovery/main.rs`.
