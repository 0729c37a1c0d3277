# A copy of a damaged store stays, and the sound store freezes

Status: open

**Found by** a tester.

**How it showed.** The damaged store restarted, and so got one revision ahead. Its copy never stepped out, and it was not replaced. The sound store said `serving`. With the damaged one stopped, a receiver got none of its mail, and ended unsettled with no error.

**Cause.** `all_hashes` (`mailbox/src/store/scrub.rs`) gives a verdict only if this node is out of step with both others. A copy is in step with its sender, so it never has one. The sound store stays, since one of the others is a copy.

**Still to try.** This is untried. A copy must give way when the other two are out of step with each other.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/copy_stays.py history`.
