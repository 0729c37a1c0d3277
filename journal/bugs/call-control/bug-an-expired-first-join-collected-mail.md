# An expired token that had never joined collected mail

Status: mended

**Found by** a tester.

**How it showed.** B first started after its token's expiry, with `--first-join --state`, and was refused. Its second run was given A's message.

**Cause.** A first join has its stream at once. The state saved that, and `may_collect` took it for having joined.

**Fix.** A state has no stream until an edge has let its run in.

**Tests.** `a_first_join_that_no_edge_let_in_collects_nothing_…` (the caller's stories), and `restarts/expired_first_join.py` among [the findings' cases](../../../tests/outside/findings/README.md).
