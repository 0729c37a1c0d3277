# Whatever renews a lease names the directory

Replaced by [a few voters, and leases by grant](a-few-voters-and-leases-by-grant.md). The code was `trunk/session/directory.rs` and `relay/spread.rs`, at `6e0b1b14`.

**The problem.** A relay starts calls while half of the voters are within reach. A probe of 40 bytes showed that, and said nothing of the directory.
So behind a path that passed only tiny datagrams, a relay kept its lease, and admitted a user whose denial was confirmed.
[The first fix](../../bugs/directory/bug-small-datagrams-kept-a-lease.md) counted a site only while its LSAs arrived, since those name a version. It then needed an exception for split sites, and had three faults:

| with | `61ee3f41` | now |
|---|---|---|
| a sibling down, and datagrams of 100 bytes (`undoing.py narrow-with-a-sibling`) | the denied user is admitted | no lease |
| a leader with half of the voters at its site, and 48 bytes (`narrow_leader_keeps_lease.py`) | the denied user is admitted | no lease, at each size from 38 to 52 |
| a leader that can send only probes (`one_narrow_leader_stops_the_rest.py`) | no relay admits a call | the others stay ready |

**The choice.** Every probe and bare acknowledgement between relays has the sender's version: six bytes, while the serial is under 256.
A neighbour counts by that alone, and a newer version costs its vote. If the path is too narrow even for that, the trunk is silent, which is safe too.
Only the first lane sends it. A neighbour whose version has not come for 2 s or more counts by its site's LSAs.
A leader also puts what its siblings' probes say in its LSA, so it does not need their larger `Holds` signal to arrive.

**Built, and taken out:** a datagram of its own, twice a second, on a trunk whose acknowledgements all ride on bundles. With it switched off every test still passed, even that of a trunk with twenty calls. A path that carries bundles carries LSAs too.

**Options that were not built.**

| option | why not |
|---|---|
| a datagram of its own, once a second on each trunk | an idle trunk sends about one a second, so it would double the fleet's probes |
| the version in only some probes | the retry of a lost probe would keep the trunk alive without it. A rule for stale versions would then drop voters at every loss |
| the newest version that the sender has *heard of* | one stolen relay would take every lease. Now it costs one vote |
| no LSAs in the rule at all | see below |

**A wrong guess:** that the rule about LSAs could go whole. It can't while every relay votes, since most voters are nobody's neighbour.
Take A, a narrow path, B, and a cut between B and the majority. B's probes truly name the old directory, and its LSA that tells of the cut never reaches A.
So a voter to which there is no trunk still counts only while its site's LSAs arrive. What went is the demand for LSAs from those that are heard, and the exception for a dead sibling.

**The price.** That exception also let a split site count all the voters of a site of which it heard only some. In sites of more than four relays it now needs their LSAs,
which go to only one of its leaders. So [a split site is unready now and then](../../bugs/directory/bug-a-split-site-in-a-ring-loses-its-leases.md) in more fleets than before. A few voters, each probed by all, would end that.

**Beside `61ee3f41`.** It ignores the body of a probe, and sends none. Its relays count by their site's LSAs, as before, so its holes close only when the neighbours are upgraded. `upkeep/upgrade_keeps_leases.py` upgrades a fleet under a call.
