# Two joins from one address panic `enrol`, which then runs on and does nothing

Status: mended.

**Found by** a tester of the operator's tools, in 0.3.0. [The report](../../experiments/the-operators-tools-under-an-autoscaler.md) has the method.

`two_joins_at_one_address.py replaced`

**Promise.** "Of panics, None is known" (SECURITY.md). "A running `meshline enrol` replaces a silent [voter] in about 15 s" (directory.md).

**Trigger.** A crashed container joins again. While that waits at a busy registrar, the container is replaced by one with an empty folder at the same address. In the case the registrar is busy for 5 s, with a `deny` while one relay is paused.

**Seen.** 2 runs of 2, and once in 32 random batches. `panicked at …/fleet/hosts.rs:44:80: it is listed`. The process stays up, so no supervisor restarts it. Every later join gets 500 (41 starts), `leave` fails, and a dead voter was not replaced in 35 s. If the first join has been answered, all of that works.
The random batches also showed the milder form: two new keys at one address were both told that they are confirmed, under the same name, though only one was ever listed.

**Cause.** `operator/src/fleet/joining/batch.rs`, `decide`: the second applicant's `without_predecessor` takes out the first, whose `Place` stays `Ok`. `registrar.rs`, `furnish`, then looks it up. `server.rs`, `serve`, never notices that its thread `work` has ended.

**The tester proposed:** After a batch, refuse each applicant whose key the final listing lacks. End the process when `work`, `upkeep` or `keep_renewing` ends.

**Fix.** After a batch, an applicant whose key the new directory lacks is refused.

`enrol` was not alone in outliving a part of itself. A relay did so for eleven tasks, such as the one that stores its directory, and so did the mailbox's tasks and the API of the minter and of the sidecar.
Now one hook ends any service, and `connect`, at a panic of any thread or task (`daemon/src/panics.rs`). A list of the tasks that matter was the other way, but the next new task would have been missing from it.
The hook has two exceptions. The task of one client's connection ends alone, so that bad input can't end the other calls. And the one-file mailbox still catches redb's panics at a damaged file.

**Tests.** `of_two_hosts_at_one_address_only_the_one_that_is_listed_is_admitted` (operator), and `a_process_outlives_the_panic_of_a_connection_and_of_nothing_else` (daemon). Among [the findings' cases](../../../tests/outside/findings/README.md): `autoscaling/two_joins_at_one_address.py replaced`.
