# Twelve cases about wrong clocks ran with right ones

Status: mended

**Found by** a tester.

**How it showed.** `date` printed the present time under the rig's clock that was to be 1,000 s ahead. The cases in `time/`, `restores/loss_forgotten.py` and `restores/two_versions.py one-clock` passed without their fault.

**Cause.** `67e2db93` took the rig's `clock.c` for a copy of the lab's, and replaced it with a link. The lab's reads another variable.

**Fix.** The rig has its own again. Each of the twelve then held, in one run.

**Test.** The rig's `Clock` now checks that it moves a process's time.
