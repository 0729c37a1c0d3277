# Part of a large site kept its lease when it was cut off

Status: mended

**Found by** a tester.

**How it showed.** Two relays of a site of six were cut off together. They admitted a user after `deny` had said that they start no calls.

**Cause.** Neither was a gateway, so their leader went on advertising the link as up, and they counted every voter beyond it.

**Fix.** A leader that has given up on all of a link's gateways advertises it as down.

**What we got wrong.** The first fix left link state alone, and doubted any link of a site that had lost as many relays as the link has gateways. A tester showed that four dead relays at a hub of eight then stopped every new call at the other sites.

**Tests.** `no_minority_of_a_fleet_with_large_sites_keeps_its_lease` and `relays_keep_their_lease_though_a_hub_has_lost_as_many_relays_as_a_link_has_gateways` (relay).
