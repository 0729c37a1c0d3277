# One relay in a crash loop stops new calls, even between other sites

Status: open

**Found by** a tester.

**How it showed.** The relay that is first in rank ran for 1 s and was down for 1 s, again and again. No call between two other sites was admitted. If it stayed dead, all were.

**Cause.** `Neighbours::holder` (`relay/src/neighbours.rs`) gives the lead back as soon as that relay answers. Each `Term` answers nothing for `RESYNC`, and only a leader that has finished that hands over its list. [Nobody routes round it](bug-a-silent-leader-is-not-routed-round.md).

**Still to try.** This is untried. A relay that returns takes the lead from a live leader only after `PROBATION`, and longer each time. It should say itself when it is fit, so that its siblings agree.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/no_answer.py crash` and `relays/no_answer.py pause`.
