# A stolen relay refused its own removal, and every denial

Status: mended

**Found by** a tester.

**How it showed.** The first relay voted as usual, and answered each upload with a refusal. `publish` and `deny` failed with its words.

**Cause.** The command stopped at the first refusal.

**Fix.** It goes on to the next relay, until three have refused.

**Tests.** `a_relay_that_refuses_a_directory_does_not_keep_it_from_the_others` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `fleet/two_operators.py thief-refuses`.
