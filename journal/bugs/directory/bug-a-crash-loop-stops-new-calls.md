# One relay in a crash loop stops new calls, even between other sites

Status: mended

**Found by** a tester.

**How it showed.** The relay that is first in rank ran for 1 s and was down for 1 s, again and again. No call between two other sites was admitted. If it stayed dead, all were.

**Cause.** `Neighbours::holder` (`relay/src/neighbours.rs`) gives the lead back as soon as that relay answers. Each `Term` answers nothing for `RESYNC`, and only a leader that has finished that hands over its list. [Nobody routes round it](../admission/bug-a-silent-leader-is-not-routed-round.md).

**Fix.** A leader that stands in for a failed relay tells its site that it stays (`Incumbent`), until that relay has been back for `PROBATION`. One relay decides, so all agree. A relay that led only itself, because it had just started or was cut off, says no such thing.

A relay that was down for under about 0.7 s still took the lead back, since a successor stays only once it has published. So one that starts beside working siblings now stands aside for 0.6 s (`Unfit`).

**What is left.** Neither does anything while the site has [a relay of an earlier version](../admission/bug-a-rollback-overbooked-a-link.md), which would not go along.

**Tests.** `a_leader_that_fails_again_and_again_stops_no_new_calls`, `a_leader_in_a_quick_crash_loop_stops_no_new_calls` and `a_relay_that_fails_again_and_again_does_not_take_the_lead`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/no_answer.py crash`, also with `1 0.2`, and `relays/no_answer.py pause`.

**Since `61ee3f41`.** Relays from before that release may not run beside this one, so nothing is left.
