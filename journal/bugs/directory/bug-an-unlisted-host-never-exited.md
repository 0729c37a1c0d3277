# A host whose first join was not confirmed can run unlisted for good

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`unlisted_host_never_exits.py outage`

**Promise.** "It exits with 1 if it can't join, so have it restarted" (deploy.md).

**Trigger.** Two faults. A new host's join is not confirmed, since most voters are down. It is restarted while `enrol` is down too.

**Seen.** 2 runs of 2. It goes on "with the last configuration", which was never confirmed. A minute after the fleet and `enrol` were back it still ran, `starting` with directory 0, and `status` exited with 1. It never exits, so nothing restarts it. If `enrol` stays up, it gets in.

**Cause.** `cli/src/relay.rs`, `Joining::join`: `daemon::check` also passes a provisional directory.

**The tester proposed:** Go on only if a published directory lists this key. That is the same test that [that find](../../bugs/directory/bug-crashed-ephemeral-voters-could-not-start.md) needs.

**Fix.** It goes on only if a published directory lists its key (`is_listed`). Otherwise it exits with 1, as the manual says. It had exited with 2.

**Tests.** `a_relay_whose_join_was_never_confirmed_exits_with_1_until_it_is` (fleet). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/unlisted_host_never_exits.py outage`.
