# A few voters, and leases by grant

Code: `core/directory` (`lease.rs`, `voters.rs`, `proposer.rs`). The design that it replaced is at `6e0b1b14`.

## The problem

Every relay voted, and a relay kept its lease while link state showed half of the voters within reach.

- A fleet that grew from 9 relays to 21, and stopped the 12 again, refused every call.
- Four times a second, the first lane walked all the voters.
- Reach was inferred, from probes, LSAs and counts of missing voters. Each way in which those can pass where the directory can't was a bug, and there were many ([the last fix](what-renews-a-lease-names-the-directory.md)).
- So the publisher had to wait for as long as link state may take to show a cut: up to 35 s with 140 sites.
- The lease and Paxos were in the daemon, where no simulator could run them.

## The lease

What a relay needs is one fact with a date: *at time T, nothing newer than my directory had been confirmed*. The options were weighed, and only the last was built.

| option | fault |
|---|---|
| keep inferring reach, for fewer voters | keeps the 35 s, and the bugs of split sites |
| every relay polls the voters | 8,400 requests a second at each voter |
| site leaders poll, and tell their siblings | the lease then depends on the election of a leader, and on one relay's paths |
| voters sign beacons, which are flooded | a signature has no age, unless wall clocks are trusted. A beacon that waited through a pause would pass |
| gossip of each voter's age | ages add up at each hop, by the period of gossip. A chain of seven sites has 14 hops |
| **voters poll each other, and the result is passed to subscribers at once** | |

A subscription names the time by the subscriber's clock. The granter takes it to have arrived in no time, so T can only get older on its way, by one trip.
That makes loops harmless: relays that renew from each other gain nothing, become late, and search. So there is no stratum, no tree to maintain, and no rule for pauses.
A late relay asks two voters, two far neighbours and two siblings every 250 ms, and stays with whoever ends its search.

The same fact serves for catching up. A lease that began after a relay's start shows that half of the voters, *without it*, had nothing newer, and the grant carries their newest promise.
That is the recovery of Viewstamped Replication, at second hand. It replaced the gossip of missing voters, the spreading of promises, and the state of doubt.

**Polls are not signed.** A signature would stop a relay on the way from forging an answer. But any neighbour can forge a grant, so it would buy nothing. A secret tag keeps out all but the relays on the way.
A stolen relay can thus renew the leases of those that are cut off with it. It could already admit anybody, and forge tickets that every relay honours.
This was weighed again, against `SECURITY.md`, and stands. What that says a stolen relay can't do includes signing a directory, and a forged grant can only prolong a signed one.
Grants cross one authenticated trunk, so only a listed relay can send one. To stop that relay too, each grant would need the signatures of half of the voters over a time that the subscriber chose: 8,400 requests a second at each voter, or trust in wall clocks.

**The price.** A relay that takes over 2 to 4 s to fetch a change loses its lease meanwhile. That is what bounds a denial at 5 s, and it shows only when every entry of a large directory changes.

## The voters

Five, since then a fleet of three that grows can lose all its newcomers. Six with two sites, so that each has half. Seven with seven sites, for slack.

| wrong guess | what it would have done |
|---|---|
| replace every silent voter | a `deny` while one of three sites is dark would leave 3 + 2 + 0, and the next dark site would stop the fleet. So a site's share comes first |
| let a stopping voter leave its vote to the others | safe only if each recovery passes through someone who counted that vote. Recovery at second hand does not. And no change could be confirmed anyway |
| give ephemeral relays the empty seats | an autoscaler takes them away together |

The file still names the *non*-voters, which costs 100 KB of 1.9 MB. In return the format has not changed, and the commands and relays of `61ee3f41` agree with the new ones on who votes.

**What got worse.** Three particular hosts can now stop a fleet that could lose half of its relays before, if they die before anything replaces the first.
And with followers in the fleet, a denial needs most voters' disks to work, since voters that restart together do not wait for a follower who may hold an unconfirmed directory.

## The proposer

Moving it showed a gap. Disks were counted in one round, in which voter A might confirm, lose its disk, and catch up from B and C just before B confirmed too. The change was then on one disk.
Now each vote names its process, and a quorum counts only if it is the same in two rounds. That also replaced a sleep of 300 ms after promises.

A command asks the voters and 120 other relays, where it asked all. If it has not seen every relay take a change, it waits 5 s.

## Beside `61ee3f41`

An old relay answers only announcements. Its reply stands for the answer to a poll, and for a grant if it has a lease by its own rules.
At first new leaders no longer counted missing voters, and the commands did not wait for an old relay's lease. [That let a denied user in](../../bugs/directory/bug-an-old-relay-missed-a-denial-in-an-upgrade.md), and both are back.
If the whole of a mixed fleet restarts, it comes up only if its voters are neighbours.

## What was run

`sim/tests/membership` runs the replicas, leases and proposers under crashes, pauses, partitions, loss, late copies, and old and empty disks. It models the network between them, and not the trunks.
1,400 fresh seeds held, with 36,989 confirmed changes, 5,464 sets of voters and 42,938 disks that went back. The relay's stories in `renewals.rs` run the lease on real trunks, and so does every simulated world of 200 relays or more.

Six faults were put into the code, to test the checkers:

| fault | found |
|---|---|
| a grant is dated at its arrival | by seed 2 |
| no joint consensus | by seed 3 |
| a lease from before the start counts | by seed 20 |
| voters count before they have caught up; promises are not learnt again; one round confirms | not in 25 to 35 s of processor time each. They need rarer coincidences. The first two have stories in `spread.rs`, and the third in `confirming.rs` |

`upkeep/upgrade_keeps_leases.py` upgraded fleets of 5 and 12 relays of `61ee3f41`, with denials after each relay. None lost its lease, and the call's longest gaps were 40 and 100 ms.

**Not run:** the world of 8,400 relays with the lease. On shared cores it was still starting after seven minutes of processor time.
