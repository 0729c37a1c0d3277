# Two joins from one address panic `enrol`, which then runs on and does nothing

Status: open.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`two_joins_at_one_address.py replaced`

**Promise.** "Of panics, None is known" (SECURITY.md). "A running `meshline enrol` replaces a silent [voter] in about 15 s" (directory.md).

**Trigger.** A crashed container joins again. While that waits at a busy registrar, the container is replaced by one with an empty folder at the same address. In the case the registrar is busy for 5 s, with a `deny` while one relay is paused.

**Seen.** 2 runs of 2, and once in 32 random batches. `panicked at …/fleet/hosts.rs:44:80: it is listed`. The process stays up, so no supervisor restarts it. Every later join gets 500 (41 starts), `leave` fails, and a dead voter was not replaced in 35 s. If the first join has been answered, all of that works.
The random batches also showed the milder form: two new keys at one address were both told that they are confirmed, under the same name, though only one was ever listed.

**Cause.** `operator/src/fleet/joining/batch.rs`, `decide`: the second applicant's `without_predecessor` takes out the first, whose `Place` stays `Ok`. `registrar.rs`, `furnish`, then looks it up. `server.rs`, `serve`, never notices that its thread `work` has ended.

**Proposed fix.** After a batch, refuse each applicant whose key the final listing lacks. End the process when `work`, `upkeep` or `keep_renewing` ends.

**Tests.** Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/two_joins_at_one_address.py replaced`.
