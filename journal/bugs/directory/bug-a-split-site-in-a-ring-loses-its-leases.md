# A split site loses its leases if most voters are at sites that it has no link to

Status: mended

**Found by** a tester.

**How it showed.** In a ring of sites, one site's relays lost their paths to each other. They were unready for 4 to 41% of the time. Siblings admitted the calls that were made meanwhile. `072be367` does not do this.

**Cause.** [A site counts towards a lease only while its LSAs arrive](bug-small-datagrams-kept-a-lease.md), and each goes to just one of a split site's leaders. Only the sites that a relay hears itself are excused.

**Fix.** None has been tried. An LSA could go to every relay that claims to lead the site.

**Tests.** `upkeep/split_site_in_a_ring.py`.

**Since `61ee3f41`.** [Only neighbours are excused now](../../decisions/operations/what-renews-a-lease-names-the-directory.md), and not their whole sites. So it also shows where most voters are at linked sites of more than four relays.

**Mended later.** [Leases come from neighbours](../../decisions/operations/a-few-voters-and-leases-by-grant.md), and link state has no part in them.
