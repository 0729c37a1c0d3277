# Slow clocks that are set right still hide a loss, if they differed or were very slow

Status: mended

**Since this was written.** [An epoch](../../decisions/mailbox/an-epoch-in-place-of-a-date.md) has replaced the date, so no step is followed.

**Found by** a tester.

**How it showed.** All three stores' clocks were an hour behind when two disks were lost, and were set right before a proxy came. A receiver ended `settled` without its mail, if the clocks had differed by 10 s, or if the history was under an hour old.

**Cause.** With unequal clocks the history holds two dates, and the compare in `follow_steps` fails. With a young history its date is not the clock's, so the step takes it into the future, and it is thrown away.

**Fix.** None has been tried. `follow_steps` could compare with the value as it was recorded, and write the stepped clock's own date for that moment.

**Tests.** Expected to fail: the cases of `restores/steps_unfollowed.py`.
