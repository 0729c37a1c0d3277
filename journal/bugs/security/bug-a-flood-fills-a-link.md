# A stranger's flood degrades admitted calls

Status: no fix is possible in a relay

**How it shows.** A host without a token sends 10 Mbit/s of junk across a link of 6. Admitted calls that have no other way lose packets.

**Cause.** The junk has used the link before a relay sees it. The same holds for a flood that fills a network card, or the core of a lane or a TURN worker.

**Fix.** Only the network in front can drop it. [SECURITY.md](../../../SECURITY.md#floods-that-were-measured) says which floods a relay withstands.

**Test.** `known_issue_a_strangers_flood_fills_a_link`, in `crates/core/relay/tests/stories/abuse.rs`.
