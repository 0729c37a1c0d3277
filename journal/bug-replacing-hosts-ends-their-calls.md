# Replacing hosts, or changing their addresses, ends the calls that are under way

Status: open

**Found by** a tester.

**How it showed.** Each relay got a successor at its site and was then removed, or was moved to a new address. The call went silent and ended `lost`, while every relay was ready.

**Cause.** A caller dials only the edges of its credential. Edges correct their ports and keys (`relay/src/edge/rekeying.rs`), but never name a new relay or address.

**Still to try.** This is untried. When a relay of a credential is removed or moves, an edge tells its callers of the one that takes its place, as it does of a new key.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `upkeep/hosts_replaced_under_a_call.py replace`, `upkeep/hosts_replaced_under_a_call.py crash` and `upkeep/hosts_replaced_under_a_call.py address`.
