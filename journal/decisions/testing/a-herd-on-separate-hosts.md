# A rig for a herd on separate hosts

**The problem.** `meshline lab host` had only a policer, which makes no delay, and a socket for each caller. [The herd](../../experiments/the-herd-at-full-size.md) needs a real queue before a link of 2.4 Gbit/s, and 3,000 parties on each host.

## The queue

| option | result |
|---|---|
| One host holds the link's queue | None can pass that rate |
| `tbf` at each sender | Not built. Queued datagrams count against the relay's own socket, which would tell it, and hold up its other traffic |
| `tbf` at each receiver, with an equal share of a given rate | Built, and kept for `mbps`. Hosts whose callers had fled got less than their share, so their trunks had no queue. The estimator takes the least delay of all trunks, and saw 89% where 70% was true |
| **The same, with a share of what that host was receiving** (`load_share`) | All queues fill alike, as one would: the estimates were 1,230 and 1,092 Mbit/s for 1,195. The link is also halved exactly, however many calls a version admits |

Traffic passes the queue's device from the start, so the fault changes only the rate. It is still not one queue: a host that gains callers afterwards has less than its due.

## The callers

With a socket each, 2,000 parties took 1.9 to 3.5 cores of the generator and filled three lanes. And a stall of one lane sent its callers to standbys on other hosts, one datagram for each packet.
The machines pass 40,000 to 120,000 datagrams a second to each other, so that filled the network under test, and nine hosts collapsed at 4,500 calls with no fault.

With `--shared-addresses` callers share a socket, as they do in `lab run` at such rates, and what they send to another host goes in bundles every 4 ms. Then 3,000 parties take about one core of the generator, and 40% of three lanes.
**So an edge's last miles are cheaper than real ones.** Its trunks, and all its work for the reroute, are real.

## Validity

The rule is unchanged: a run is invalid if a generator was late. With a shared socket, the time that a datagram waited to be read now counts as lateness too.
`reroutes.repeated` is new. It counts the calls that changed path twice before they ended, since the faults are undone then and calls go home.
