# Calls are admitted with a backup through their primary's transit site

Status: mended

**Found by** a tester.

**How it showed.** Of 10 calls, 7 had both paths through Paris. After its only relay died they stayed at 45 of 450 kbit/s.

**Cause.** `Planner::backup_over` (`routing/src/planner/primary_and_backup.rs`) falls back on a search without `other_site` also when the disjoint path is only full, or takes over 290 ms. `Demand::of` then reserves nothing for that site's failure.

**Fix.** A new call's backup shares a site only if no disjoint path of live links is within `MAX_AGE`. If that path is full, the call is refused. An admitted call still takes a shared one rather than none, and goes on looking.

**Tests.** `a_new_call_is_refused_rather_than_given_a_backup_through_its_primarys_transit_site` (routing). Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/backups.py full`.
