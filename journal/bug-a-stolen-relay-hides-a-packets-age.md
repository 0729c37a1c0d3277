# A stolen relay can pass an old packet off as new

Status: open

**How it shows.** A relay on a call's path keeps a packet for a second, and sends it on with a fresh timestamp. The receiver is given it late, though only once and unaltered.

**Cause.** A packet's age is [added up hop by hop](dating-from-end-to-end.md), so each relay's word is taken for its own part.

**Why it is not mended.** The parties' clocks are unrelated, so the receiver could only compare such a packet with the call's earlier ones. [That was tried](what-one-token-can-take.md), and did not catch it.
A thief that is on the path from the start can delay every packet alike. Only a round trip from end to end could show that, and it would bound the age so loosely that honest long paths would lose their media.

**Test.** `known_issue_a_stolen_relay_passes_an_old_packet_off_as_new`, in `crates/core/relay/tests/stories/stolen.rs`.
