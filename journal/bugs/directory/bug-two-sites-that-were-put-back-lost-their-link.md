# Two sites that were put back in the order in which they left lost their link

Status: mended

**Found by** a tester.

**How it showed.** Paris and then Oslo were taken out of `hosts`, and put back in that order, with `meshline fleet` after each step and nothing published. Their `[[link]]` of 20 Mbit/s was gone, so it counted as 1,000, and Oslo's `neighbours` lacked Paris.

**Cause.** A site's links and neighbours were [restored](bug-a-site-that-was-put-back-lost-neighbours.md) only from the last directory that had it. Oslo's already lacked Paris, and Oslo was absent when Paris came back.

**Fix.** For each other site, the last directory that had both has the say (`put_back_links` in `fleet/merge.rs`).

**Tests.** `two_sites_that_are_put_back_in_the_order_in_which_they_left_are_linked_as_before` (fleet), and the case `upkeep/sites_put_back_in_turn.py`.
