# A join went by the operator's file, and not by the fleet's directory

Status: mended

**Found by** a tester.

**How it showed.** A tester saw a join make a proxy without a mailbox, of a cell that was only drafted. Through an older folder, a new proxy got a shorter retention than the fleet had recorded, and no TURN. A host that was refused for want of a cell's authority stayed listed, as its proxy.

**Cause.** Proxies were chosen twice, in the fleet's directory and in the file. The record came from the file. The folder was written only after the amendment was confirmed.

**Fix.** The fleet's directory alone gives the record and decides the cells, and the file copies that. The amendment is refused if a secret or an authority that the folder needs is missing.

**Tests.** In `cli/tests/fleet/amending.rs`: `a_join_makes_no_proxy_of_a_cell_that_is_only_drafted` and `a_join_follows_the_fleets_record_…`. The fuzz target `join` now also amends a fleet.
