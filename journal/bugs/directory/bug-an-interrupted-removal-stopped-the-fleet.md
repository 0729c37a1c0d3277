# A removal that was interrupted could not be run again

Status: mended

**Found by** a tester.

**How it showed.** A tester pressed Ctrl-C while `publish` removed half of the voters or more. Every later command failed, and new calls could stop. Through one tunnel, a fleet of two could remove nobody.

**Cause.** The joint directory needed the removed relays' votes, but no longer listed them. So they had no URL and no trunks.

**Fix.** The first serial only demotes them, and keeps the directory as it was. The second removes them, and needs only the rest.

**What is left.** A fleet that an earlier version left halfway still needs `--serial`.

**Tests.** In `cli/tests/fleet/procedures.rs`: `a_removal_that_stops_halfway_can_be_run_again`.
