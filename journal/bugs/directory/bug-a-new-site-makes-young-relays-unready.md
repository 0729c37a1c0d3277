# Adding a site makes relays that have just started unready

Status: mended

**Found by** a tester.

**How it showed.** Relays that had been ready for a few seconds were unready for about 9 s after a site was added.

**Cause.** For its first 15 s a relay is ready only while it knows the state of every link (`is_ready` in `relay/src/status.rs`). Nobody knows that of a site which does not run yet.

**Fix.** A relay that knows every link when a new directory comes stops waiting for good.

**Tests.** `a_new_site_leaves_a_relay_that_has_just_started_ready` (relay).
