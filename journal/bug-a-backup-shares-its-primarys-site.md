# Calls are admitted with a backup through their primary's transit site

Status: open

**Found by** a tester.

**How it showed.** Of 10 calls, 7 had both paths through Paris. After its only relay died they stayed at 45 of 450 kbit/s.

**Cause.** `Planner::backup_over` (`routing/src/planner/primary_and_backup.rs`) falls back on a search without `other_site` also when the disjoint path is only full, or takes over 290 ms. `Demand::of` then reserves nothing for that site's failure.

**Still to try.** This is untried. Share a site only if no disjoint path of live links is within `MAX_AGE`, as `backup` does for risks. Otherwise refuse for `Capacity`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/backups.py full`.
