# A leader that was cut off from its siblings has its successor overbook a link

Status: open

**Found by** a tester.

**How it showed.** A leader heard nothing from its siblings for 6 s, and died 0.3 s after that had healed. Its successor admitted a sixth call to a link that five had filled, and that call's video was cut.

**Cause, by reading.** `Leader::hand_over` lists the ledgers that are tight, though it has had no refreshes from its siblings' edges. A successor grants a quarter of any other ledger at once.

**Tried.** A leader that has a rival sent no list. That broke `a_second_leader_that_is_no_gateway_admits_nothing_to_a_full_link`, since rivals learn of each other's ledgers from those lists, so it was not kept. A story of the same faults did not show the bug.

**Still to try.** Send the list, but mark it as unfit for a successor until a resync after the last rival.

**Tests.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/stale_list.py heal-kill`.
