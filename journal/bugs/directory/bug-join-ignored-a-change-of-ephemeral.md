# `join` ignored a change of `--ephemeral`

Status: mended

**How it showed.** An ephemeral host joined again without the flag, with exit status 0, and still left the fleet at its next SIGTERM. The reverse was ignored too. No release had the fault.

**Cause.** The flag was read only for a new member.

**Fix.** A join that differs from the listing is refused, also with `--replace`. Changing the relay in place was rejected: a fixed host has a line in `hosts` and may be a cell's proxy, and an ephemeral one has neither.

**Cost.** To change its kind, a host must leave first.

**Test.** `a_listed_host_that_changes_its_mind_about_being_ephemeral_is_refused`, in `crates/runtime/cli/tests/fleet/churn.rs`.
