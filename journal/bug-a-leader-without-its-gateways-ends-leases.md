# A leader that loses only a link's gateways stops the far site's new calls

Status: open

**Found by** a tester.

**How it showed.** The leader of a site of eight lost the four gateways to Paris, and nothing else. All of Paris failed `/readyz`, and calls there were refused for `capacity`. It came with [the fix for parts of a large site](bug-part-of-a-large-site-kept-its-lease.md).

**Cause.** `has_no_gateway` (`relay/src/leader/mod.rs`) takes the leader's own deafness for the gateways' death. The far site believes that, though its own trunks to them work, and `sites_within_reach` counts the site as lost.

**Still to try.** This is untried. In `sites_within_reach`, count a site as reached if this site hears its gateways. Have a leader stand down if it has lost gateways that its siblings still hear.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `relays/split_site.py leader`.
