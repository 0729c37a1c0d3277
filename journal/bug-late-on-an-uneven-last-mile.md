# Packets were delivered late over a last mile that is slower one way

Status: mended for last miles. For links no fix is known.

**How it showed.** With 40 ms more on the sender's uplink and on the receiver's downlink, and a slow link between, library parties got packets of 433 ms.
WebRTC parties had the same flaw, and for TURN clients no last mile was counted at all.

**Cause.** A steady round trip was split in halves. No measurement can tell how it is really split.

**Fix.** A last mile's whole round trip counts in each direction: for the library (`trunk/src/measure/clock.rs`), for ICE (`ice/src/path.rs`), and for TURN,
whose server now times the client's answer to its nonce (`turn/src/authenticator.rs`). For a caller that is away from home, only the link's part is halved.

**What it cost.** Every age is too high by the one-way delay of both last miles: 20 ms in most of our worlds. So [a path that is in time by less than that carries nothing](bug-silent-on-a-path-just-in-time.md).
A TURN nonce is eight characters longer.

**What is left.**

- A link's steady round trip is still halved. Counting all of it would silence every call across an ocean. A link that has *always* been slower one way makes ages too low by half the difference,
  and so does a queue that stood perfectly still whenever the link was measured. Clocks that are set by satellite at each site would settle it.
- For a client without ICE, TURN measures a last mile only once, and believes at most 100 ms. Others are [challenged](bug-late-from-a-queued-uplink.md).
- Clocks must still run within 100 ppm of each other.

**Tests.** `a_last_mile_that_is_slower_one_way_flatters_nothing` and `known_issue_a_link_that_has_always_been_slower_one_way_flatters_ages` (trunk stories);
`both_last_miles_count_in_a_packets_age` (TURN stories); `a_last_mile_counts_with_its_whole_round_trip` (`ice/src/path.rs`).
