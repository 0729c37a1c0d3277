# A cheaper reroute

**The problem.** When a link is halved, an edge's work doubles for half a second. In [the herd at full size](../../experiments/the-herd-at-full-size.md) an edge's three lanes went from 0.96 cores to 1.8 in the first second, and their profile was flat: they simply had more packets.
The site's leader had 47,000 to 58,000 signals a second on top, and its first lane was full. Callers of full lanes flee, which is more work again.

## What was kept

The simulated figures are from `full_links/herd.toml`: 400 calls of 32 Mbit/s, four relays of two lanes at each end, and a queue of 100 ms.

| change | without | with | cost |
|---|---|---|---|
| **Replay speech only if the queue dropped it,** or if it would otherwise be late. Before, all that was unacknowledged went at once, though most was only waiting. Video still does, since one packet holds up its frame | the fullest 100 ms on the ways round: 66 and 67 Mbit/s, on two seeds | 45 and 45 | The slowest packet took 270 ms, and not 210. None was lost either way |
| **A call that was shed asks for its new backup within about 1.5 s,** and not 0.3. Nothing has failed | an end's leader: 47,000 signals a second; a way round's: 59,000 to 79,000 | 14,000; 19,000 | It has no reserved backup for a second more. Gateways' detours still work |
| **Calls that have all found another path come back only when half of them fit.** A first estimate that is 15% low brought a few back, which is a second move | 21 calls of 400 moved twice on one seed, and 5 on the other | 13 and 5, all after the calls had ended | Calls stay on a longer path while a link has a little room |

The second row is from different runs on different hosts, with other changes between them. The first and third were switched together with the rules on witnesses, which a simulated world without slow hosts does not exercise.
The first was measured with 25 ms less patience than it now has. At full size that still replayed 125 to 170 ms of traffic, since a round trip and a full queue took about as long.

## What stands in the way

- **The queue overflows before anyone can know.** Half of what is sent in the last round trip is really lost, and must be sent again.
- **All calls go round while a deep queue drains,** and not only the excess. That is no more work for an edge, but the ways round get 1.7 times their later load.
- **The moved calls cost more for good.** An edge then fills 25 trunks in each lane and not 13, and sends 45,000 to 55,000 datagrams a second where it sent 28,000. Its lanes stay half as busy again. Holding a thin trunk's bundle for longer would trade that for delay, and was not tried.
- No time is booked for any of this when a call is admitted. The slack has to cover it.

**Test.** `the_excess_leaves_a_halved_link_once_and_only_what_its_queue_dropped_is_replayed` fails without the first change. The other two have no test of their own.
