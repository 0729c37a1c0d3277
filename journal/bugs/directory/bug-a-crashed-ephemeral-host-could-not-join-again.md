# An ephemeral host that had crashed could not join again

Status: mended

**How it showed.** Found by a tester. `join --ephemeral` was refused if the line's `at=` was a few km from the site's position, if the operator had lowered the relay's `mbps`, or if the host had a new address.

**Cause.** An ephemeral host has no line in `hosts.applied`, so every difference from the directory counted as a conflict. A relay was looked up only by its address, so one that had moved was listed twice.

**Fix.** The site's position and a lower rate in the directory win, and the registrar logs such a rate. After any other change of address or settings the host is told to make a new key, which it does by itself. Taking out the entry at the old address at once was rejected: the disk may be a copy of a relay's that still runs.

**Cost.** That entry stays listed for `--forget-after`. A line whose `mbps` was raised takes effect only after the relay has left.

**Test.** `an_ephemeral_host_returns_with_its_line_and_keeps_a_rate_that_was_lowered` and `an_ephemeral_host_that_has_changed_returns_as_a_new_relay`, in `crates/runtime/cli/tests/fleet/upkeep.rs`, and `tests/outside/findings/operations/ephemeral_restart.py`.
