# A leader that loses only a link's gateways stops the far site's new calls

Status: mended

**Found by** a tester.

**How it showed.** The leader of a site of eight lost the four gateways to Paris, and nothing else. All of Paris failed `/readyz`, and calls there were refused for `capacity`. It came with [the fix for parts of a large site](bug-part-of-a-large-site-kept-its-lease.md).

**Cause.** `has_no_gateway` (`relay/src/leader/mod.rs`) takes the leader's own deafness for the gateways' death. The far site believes that, though its own trunks to them work, and `sites_within_reach` counts the site as lost.

**Fix.** For the lease, a link is a way if its near end measures it as working. So the far site serves its own calls. The first fix stays, since without it a denied user is admitted.

If the far site still advertises the link as up when it would have noticed the gateways' death, the leader says that it is `Unfit`, and a sibling leads (`relay/src/leader/fitness.rs`). That takes about 3 s, for which new calls wait.
That second fix was later [deleted](../../experiments/later-mechanisms-switched-off.md), since it no longer acted in this world, and new calls did not wait.

**Tests.** `a_site_keeps_its_lease_though_the_far_leader_has_lost_its_gateways` and `calls_are_admitted_though_a_leader_has_lost_the_gateways_of_their_link` (relay).
