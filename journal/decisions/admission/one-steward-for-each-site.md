# One steward for each site

*Written between `c2d1ff9` and `0bf2e89`, with figures from working copies of that time.*

**The problem.** Room must have one owner at a time, or two admissions spend it twice. The design gave each gateway a share of its
link. And link state needs a voice for each site, and relays need to know which of their siblings are alive.

**Options.** These were weighed by counting, and only the last was built.

| owner of room | asks for a typical call (3 sites, 3 links, both ways) | claims each second, at 8,400 relays | trouble |
|---|---|---|---|
| each gateway, its share | about 9 | about 3.4 million | a share can be full while the link is not; a death means merging shares |
| one gateway for each link | about 9 | the same | two directions are granted apart, so a surge admits only the calls that win both |
| leases of room to each edge | none | few | 8,400 edges can't each hold a useful slice of a link |
| **one steward for each site** | 3 | at most 1.2 million | its death delays that site's admissions |

**The choice.** The heaviest live relay of a site keeps the ledgers of the site's relays and of all its links out, and publishes its link
state. Party A's edge asks each site on the route once, for both directions, and each steward grants all or nothing. In `surge.toml`,
600 calls arrive in one instant at different edges, and the system fills to 150 or 151 calls, where the ledgers allow 151.

**No election, and no membership protocol.** Heartbeats among 60 relays at 1 Hz would be 495,000 datagrams a second world-wide, the
whole probe budget, and still too slow. Instead, a message for the steward goes to the heaviest relay not known to be silent. If that one is
dead, the trunk says so in 30 ms and the message is replayed to the next, who checks in the same way. Messages only ever move up
the ranking, so they can't circle.

**Why two stewards never both grant.** A relay that takes office grants nothing that could be short for 2.2 s, two rounds of claims. One that has heard
from nobody for 1.5 s, because it was paused or cut off, starts that wait again. A moment's false suspicion is over long before the wait is.

**What it costs.** A call placed through a site whose steward has just changed waits for it. In a rolling restart with call churn, set-up
took 188 ms at the median and 2.7 s at p99. No call was refused, and no admitted call waits for a steward for anything but a new backup.
Copying the ledgers to an understudy would hide that wait, but a grant made in the last moment before a death would be missing from the
copy, and that is just the moment of a surge. So a steward tells its mates only which ledgers are over half full, in the same breath as the
grant that makes one so, and its successor gives out up to a quarter of any other at once (`relay/steward/legacy.rs`). The wait remains for
calls that need a ledger which is over half full, and after a site's only steward restarts before anyone has stood in. With 200 calls of 5 s on four sites,
and six relays crashed or drained in turn, set-up at p99 went from 2,443 to 398 ms (the same code, with this turned off and on).

**Tickets are sealed, not signed.** The design asked for a signature. When an edge dies, 40,000 tickets reach a few standbys in the same
few milliseconds, and at some tens of microseconds each they would stall media for longer than the failure did. A keyed hash under a
secret that the fleet shares takes about a microsecond. The price is that any relay can write a ticket; any relay could already claim room.

## A steward that is wrong about being alone

An isolated relay makes itself steward and writes that every link is down. Both rows then grew by one edition a second, so when it came
back its own had the same number as the true one, or a higher. It applied the true steward's differences to its false row and stayed wrong
for seconds (sweep seed 14808), or the true steward fetched the false row as news. A steward that could send but not hear told the whole world.

Editions now end in their author's number, so two stewards never write the same one. A steward outbids a mate's idea of their own site's row
instead of taking it. And one whose mates are all silent publishes nothing until it has heard *someone* since its last trunk fell silent.
Keeping such a relay out of office would have been simpler, but then the survivor of a lone site of two could admit no calls.
