# A drained relay counted as room

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.


**How it showed.** A site with two of its four relays drained admitted four video calls where two fit, and two lost their video when a relay died. `meshline_reserved_ratio` was 0.66 while calls were refused.
`plan` said that all calls fit after any failure, even with every relay of a site drained.

**Cause.** Nothing in the ledgers read the drained relays.

**Fix.** New bandwidth, and the ledger's balance, go by the relays that are not drained. Moves and preemption still go by all, or a drain would take admitted calls' video. `plan` counts the same relays.

**Cost.** The ratio can pass 1 just after a drain.

**Not changed.** The gateways' limits, at sites where only some relays are gateways, still spread the edges' work over all relays.

**Tests.** `a_drained_relay_is_no_room_for_new_calls`, in `routing`, and `a_drained_relay_is_no_standby_and_a_shared_cable_no_backup`, in the command's `plan` tests. The cases are in `reports/a_drained_relay_counts_as_room.py` and `plan_answers_wrongly.py`.
