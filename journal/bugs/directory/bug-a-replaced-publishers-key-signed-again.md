# A publisher's key that had been replaced signed again

Status: mended

**Found by** a tester.

**How it showed.** In the middle of a rotation, a tester's second operator denied a user with the old key. After the last step no relay could restart, and none said so.

**Cause.** A command signed with whatever key it had, and a reload did not check the directory in force against the new `publishers`.

**Fix.** The directory records the key that a new one replaces, and commands refuse that. A relay raises its alert while no publisher of its own has signed its directory.

**What is left.** The old key is recorded only if it is still in `publisher.pub`, as the runbook has it. The alert does not depend on that.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_publishers_key_that_has_been_replaced_signs_nothing_…`.
