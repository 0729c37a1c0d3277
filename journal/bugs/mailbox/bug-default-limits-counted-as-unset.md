# The default limits counted as not set

Status: mended

**Found by** a tester.

**How it showed.** A cell's retention had been short, and was the default again. A new proxy got the short one, and half of some acknowledged mail expired early. With `hosts.applied` lost, the short one was also put back in the record, and `publish` printed no change.

**Cause.** `meshline fleet` left out whatever had the default, even a running proxy. Without `hosts.applied`, an old folder looked like an edit.

**Fix.** Every running proxy counts. Without `hosts.applied`, a folder lowers nothing. `publish` prints each change of a cell's limits.

**Tests.** `a_new_proxy_gets_the_default_limits_if_a_running_one_has_gone_back_to_them` and `an_old_folder_lowers_no_limit_when_what_was_applied_is_lost`. Among [the findings' cases](../../../tests/outside/findings/README.md): `limits/cells.py`.
