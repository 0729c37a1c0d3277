# A site that is cut off keeps a party whose other party is at a site with one link

Status: mended

**Found by** a tester.

**How it showed.** London's only link was to Paris, whose relays lost all others. London's party went to Berlin, Paris's stayed, and the call was silent for as long as the cut lasted. It came with [the fix for a site with one link](../failover/bug-two-sites-stay-silent-when-their-link-is-cut.md).

**Cause.** `Pass::is_the_one_to_move` left the move to the party at the site with one link, wherever that went.

**Fix.** A site that has lost several links sends its parties away at once.

**Tests.** `a_call_goes_on_when_the_only_neighbour_of_a_site_is_cut_off`. Among [the findings' cases](../../../tests/outside/findings/README.md): `relays/hub_is_cut_off.py`.
