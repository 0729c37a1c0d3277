# Adding a site makes relays that have just started unready

Status: open

**Found by** a tester.

**How it showed.** Relays that had been ready for a few seconds were unready for about 9 s after a site was added.

**Cause.** For its first 15 s a relay is ready only while it knows the state of every link (`is_ready` in `relay/src/status.rs`). Nobody knows that of a site which does not run yet.

**Still to try.** A relay could remember that it has warmed up.

**Tests.** Expected to fail: `known_issue_a_new_site_makes_a_relay_that_has_just_started_unready` (relay).
