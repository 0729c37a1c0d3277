# A leader that can send only probes stops new calls wherever its site's votes are needed

Status: partly mended

**Found by** a tester.

**How it showed.** In a fleet of 3, 1 and 1 relays, the large site's leader could send only datagrams of 100 bytes. No relay was ready, and no call was admitted. With its output policed to 3 kB/s, they were unready for half of the time or more. A leader that is cut off altogether does no such harm.

**Cause.** [A site now counts towards a lease only while its LSAs arrive](../directory/bug-small-datagrams-kept-a-lease.md). Leaders are chosen by probes alone, so one whose LSAs reach nobody is not replaced.

**Fix.** None has been tried. Siblings could pass over a leader whose LSAs have stopped. The rule was kept, since without it a confirmed denial does not hold under the same fault. Stopping that leader ends the harm.

**Tests.** Expected to fail: `upkeep/one_narrow_leader_stops_the_rest.py`.

**Since `61ee3f41`.** [Neighbours count by their probes](../../decisions/operations/what-renews-a-lease-names-the-directory.md), so the case passes, as does `a_leader_that_can_send_only_probes_costs_no_other_relay_its_lease`. That leader is still not replaced. So calls that need its reservations are refused, and voters of its site still do not count at relays that have no trunk to them.
