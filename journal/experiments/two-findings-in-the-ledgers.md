# Two findings in the ledgers, and a refusal

The sweep's audit found a ledger over its capacity, before any fault, in two seeds at `d845489`. The causes had nothing in common.

## 41652: room was sold twice

A call asked for one route, gave that up, and asked for another. A lossy hop delivered the second ask first. The first then
replaced its grant, and the steward gave the room to another call. Since `8425621` a steward ignores an ask that a later one has overtaken.

## 43106: a false alarm

Here the books were right. 39 calls began at once on a link of 4.2 Mbit/s, and its queue grew from 8 to 24 ms within 34 ms.
That was reported as congestion, and the calls that left took room which backups share. With the faults taken out, the same
world shed calls on a quarter of its seeds.

A ramp over the shortest stretches now counts only if it is steep. The price of ignoring too much is a late answer to real
congestion, so each limit was also tried on a link that halves (`thinned-after-the-rest-left.toml`). On working copies of `40edf5e`:

| a brief ramp counts if less than this gets through | seeds of 200 that shed with no fault | usable when a link halves, 30 seeds | sweep seeds of 1,200 that fail |
|---|---|---|---|
| any share | 54 | 85.3% | 5 |
| **0.6** | 30 | 84.3% | 4 |
| 0.5 | 16 | 78.9% | 4 |

So such alarms are fewer, and not gone: the audit can find this again. One costs some calls a move, and until they are
back, the ledger that they moved to may lack room for a real failure's backups.

**A wrong guess.** That the gates let too much into a thin link: 4,000 bytes each. With one datagram each the seed passed, but only
until other changes shifted its timing, and 51 seeds of 200 still shed.

## Later: a duplicate request, and a party with two edges

The second sweep overbooked a table in 2 seeds of 10,008, and with WebRTC parties in 9 of 2,000. A trace of one leader's requests and refreshes showed three wrong rules.

| the rule was | what happened | it is now |
|---|---|---|
| every request is decided afresh | A stalled edge's requests came twice. The copy was refused, since the call was by then counted, and took the first grant with it (7007778) | a duplicate gets the same answer, and changes nothing |
| a new call's request replaces all its grants | That included the grant kept for the other party while it changed edge. The bandwidth was sold again (7007778) | it replaces only its own edge's earlier attempts |
| an edge refreshes a leg until it detaches | A WebRTC party's former edge carries its last packets for 300 ms or more. After a false takeover both edges refreshed, so the leg counted twice (9000974). Nothing was oversold, but calls could be refused | an edge hands the reservation over as soon as it is superseded |

**A wrong guess:** that the second rule was all of it. Mending it alone took 7007778 from 2.8% over to 0.2%.
Seed 7005203 had stopped overbooking before these changes, so its cause is not known.

**One is left,** of 3,000 WebRTC seeds from 9,000,000: in 9002509 a party moves to another site with no fault. That showed a fourth wrong rule, now mended: a leg that lost
its route stopped counting at its own site. But the site that the party moves to can't refuse an admitted call, and its table goes 0.5% over, as it may after a failure.

## Refused in an empty fleet

`tests/outside/endure.py` saw 7 calls of 3,864 refused for `capacity` just after congestion and a cut. A call is refused if a second
path exists and has no room for its backup. One way round was cut; the other went on shedding, as a link does for seconds after its trouble.

| option | trouble |
|---|---|
| make the call wait | a link may shed for 40 s |
| take every link that sheds for down | a full fleet would admit calls with no backup |
| **take it for down if it carries under a tenth of its capacity** | such a call has no backup until the link recovers |

Only the last was built (`8425621`). In `refused-after-congestion.toml`, 6 seeds of 16 had 25 refusals between them, and now none has any.
A call whose *only* path is shedding is still refused.
