# A leader that loses only a link's gateways stops the far site's new calls

Status: partly mended

**Found by** a tester.

**How it showed.** The leader of a site of eight lost the four gateways to Paris, and nothing else. All of Paris failed `/readyz`, and calls there were refused for `capacity`. It came with [the fix for parts of a large site](bug-part-of-a-large-site-kept-its-lease.md).

**Cause.** `has_no_gateway` (`relay/src/leader/mod.rs`) takes the leader's own deafness for the gateways' death. The far site believes that, though its own trunks to them work, and `sites_within_reach` counts the site as lost.

**Fix.** For the lease, a link is a way if its near end measures it as working. So the far site serves its own calls. New calls over that link are still refused as `unreachable`, which they were not at `857a11e`. The first fix stays, since without it a denied user is admitted.

**Still to try.** This is untried. Have a leader stand down if it has lost gateways that its siblings still hear.

**Tests.** `a_site_keeps_its_lease_though_the_far_leader_has_lost_its_gateways` (relay). Expected to fail: `known_issue_a_leader_that_has_lost_its_gateways_refuses_calls_over_their_link` (relay).
