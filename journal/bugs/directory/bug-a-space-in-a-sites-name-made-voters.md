# A space in a site's name made voters of relays that had never run

Status: mended, once the relays have this version

**Found by** a tester.

**How it showed.** A tester added four relays at `"new york"` to a fleet of three. New calls were refused, and so was `deny`.

**Cause.** `# non-voters` parts its names at spaces.

**Fix.** A space in a name is written `%20` there.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_relay_that_has_never_run_is_no_voter_whatever_its_site_is_called`.
