# A cell that is far beyond its quota hands out no mail

Status: mended

**Since this was written.** etcd now has [no quota of its own](../../decisions/mailbox/an-epoch-in-place-of-a-date.md#etcds-quota). Test: `a_cell_far_beyond_its_quota_…` (store).

**Found by** a tester.

**How it shows.** `quota_mib` is lowered from 1,024 to 1 while 20 MiB are in use. All three stores serve, but a receiver gets none of its three messages, and no error. Nothing is lost: it gets them once the quota is raised.

**Cause.** etcd has a quota of its own, above the cell's by half or by 16 MiB. Beyond that it refuses every write. By the code, mail is handed over only after the receiver's record is written.

**What was tried.** etcd was started with a quota of at least its file's size plus 16 MiB. The case then passed. It still failed if an earlier version had already raised etcd's alarm, which the janitor clears by the configured quota.
By the code, a store that rejoins with an empty disk would raise it again. And the tests of that alarm reach it by lowering the quota, so they would no longer test it. The change was not kept: all three stores and the janitor would have to agree on one limit.

**Test.** Expected to fail: the case `restores/full.py full --pure`.
