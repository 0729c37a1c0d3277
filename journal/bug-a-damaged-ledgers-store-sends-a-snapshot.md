# A damaged ledger is not replaced if its store sent a snapshot

Status: open

**Found by** a tester.

**How it showed.** The copy rightly stepped out, and the damaged store stayed. The receiver got none of its mail, and ended unsettled with no error.

**Cause.** `scrub` (`mailbox/src/store/scrub.rs`) needs all three hashes before it asks `is_worse`, and `until_others_agree` never asks it.

**Still to try.** This is untried. Ask it there, and have the store that stays out copy the sound one.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `restores/copy_stays.py ledger`.
