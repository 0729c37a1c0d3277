# Changing the keys of a fleet of two stopped new calls

Status: mended

**How it showed.** The runbook was followed to change each relay's key in turn. When the second relay was stopped, the first refused new calls, and the second's `join --replace` was not confirmed.

**Cause.** A relay with a new key is no voter until a publisher has heard from it, and the runbook did not say to publish. So the second relay was the only voter.

**Fix.** The procedure has that step. It costs one command for each relay.

**Test.** None in CI, since only the runbook changed. The procedure was run by hand under a call with messages, in fleets of two and three. With the step, calls were admitted throughout, and each message arrived once and in order.
