# A denied TURN user kept its allocation by refreshing it often

Status: mended

**Found by** a tester.

**How it showed.** With a thousand Refresh requests a second, nearly every allocation outlived a confirmed denial, or a demand for signed names.

**Cause.** The denial only set the allocation's expiry. A Refresh in the same turn passed on the allocation's own credential, and set it again.

**Fix.** Each request first releases its client's allocation if that has ended, and is then checked as a stranger's is.

**Tests.** `a_refresh_that_is_read_in_the_same_turn_as_a_denial_revives_nothing` (turn).
