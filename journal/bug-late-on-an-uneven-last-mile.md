# Packets were delivered late over a last mile that is slower one way

Status: mended for last miles. For links it is open: the only sound bound costs more than we chose to pay.

**How it showed.** With 40 ms more on the sender's uplink and on the receiver's downlink, and a slow link between, library parties got packets of 433 ms.
WebRTC parties had the same flaw, and for TURN clients no last mile was counted at all.

**Cause.** A steady round trip was split in halves. No measurement can tell how it is really split.

**Fix.** A last mile's whole round trip counts in each direction: for the library (`trunk/src/measure/clock.rs`), for ICE (`ice/src/path.rs`), and for TURN,
whose server now times the client's answer to its nonce (`turn/src/authenticator.rs`). For a caller that is away from home, only the link's part is halved.

**What it cost.** Every age is too high by the one-way delay of both last miles: 20 ms in most of our worlds. So [a path that is in time by less than that carries nothing](bug-silent-on-a-path-just-in-time.md).
A TURN nonce is eight characters longer.

**What is left.**

- A link's steady round trip is still halved. A link that has *always* been slower one way makes ages too low by half the difference, and so does a queue that stood perfectly still whenever the link was measured.

  No measurement can mend that. Set one site's clocks back by 50 ms, make every way into it 50 ms slower, and every way out 50 ms quicker. Every relay and caller then reads the same clocks at the same events,
  and must act alike, but each packet into that site is 50 ms older. Only light limits the shift. So the tightest sound bound for a link is its round trip less light's time for the way back.

  We computed that bound over the measured round trips of 140 sites, with calls by the sites' weights. London to Sydney would count 192 ms, and not 125. The best path would count over 200 ms for 18% of calls, and over 276 ms for 1.6%; today none does.
  276 ms is all that last miles with round trips of 40 ms leave a WebRTC call. So those calls would be refused, and more would have no backup and no time for a repair, which breaks the first promise for them. With the whole round trip the shares are 38% and 11%.
  It has not been built. Clocks that are set by satellite at each site would settle it at no such cost.
- For a client without ICE, TURN measures a last mile only once, and believes at most 100 ms. Others are [challenged](bug-late-from-a-queued-uplink.md).
- Clocks must still run within 100 ppm of each other.

**Tests.** `a_last_mile_that_is_slower_one_way_flatters_nothing` and `known_issue_a_link_that_has_always_been_slower_one_way_flatters_ages` (trunk stories);
`both_last_miles_count_in_a_packets_age` (TURN stories); `a_last_mile_counts_with_its_whole_round_trip` (`ice/src/path.rs`).
