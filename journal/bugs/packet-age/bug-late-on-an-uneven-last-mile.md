# Packets were delivered late over a last mile or a link that is slower one way

Status: no fix is possible for what is left. Last miles are, and links between hosts whose wall clocks are right or far out. For a clock that is only a little wrong, no fix is possible that keeps the first promise.

**How it showed.** With 40 ms more on the sender's uplink and on the receiver's downlink, and a slow link between, library parties got packets of 433 ms.
WebRTC parties had the same flaw, and for TURN clients no last mile was counted at all.

**Cause.** A steady round trip was split in halves. No measurement can tell how it is really split.

**Fix.** A last mile's whole round trip counts in each direction: for the library (`trunk/src/measure/clock.rs`), for ICE (`ice/src/path.rs`), and for TURN,
whose server now times the client's answer to its nonce (`turn/src/authenticator.rs`). For a caller that is away from home, only the link's part is halved.

**What it cost.** Every age is too high by the one-way delay of both last miles: 20 ms in most of our worlds. So [a path that is in time by less than that carries nothing](bug-silent-on-a-path-just-in-time.md).
A TURN nonce is eight characters longer.

**A link** that had *always* been slower one way still made ages too low by half the difference. No exchange over it can show that, but wall clocks can. A relay's timestamps now begin as its wall clock's (`daemon/src/clock.rs`).
If the bounds on a link allow that the two clocks agree, a packet is at least as old as those say. Link state counts that, and so does the edge of a caller that is away from home.
It never makes an age lower. A clock that is wrong by less than the link's delay makes ages too high by as much in one direction, and one that is further out is ignored. After a step, [the higher age counts](bug-late-after-a-clock-was-stepped.md).

**TURN without ICE** believed at most 100 ms of the nonce's round trip, since that may include a retransmission. It now believes all of it. If it is over 200 ms, the client's first request for a permission or a channel
gets error 438, and the new nonce gives a second sample. A call that would be late by those [is refused](../turn/bug-a-turn-call-was-admitted-into-silence.md).

**What is left.**

- A link that has always been slower one way, between hosts whose wall clocks are wrong. The same holds for a queue that stood perfectly still whenever such a link was measured.

  Set one site's clocks back by 50 ms, make every way into it 50 ms slower, and every way out 50 ms quicker. Every relay and caller then reads the same clocks at the same events,
  and must act alike, but each packet into that site is 50 ms older. So where packets take 360 ms in one of these worlds, either they are dropped in both, though that path works, or they are late in the other.
  Only light limits the shift, so a sound bound for a link is its round trip less light's time for the way back. London to Sydney would count 192 ms, and not 125.

  We built that bound. In 9 of 110 pinned worlds it broke the first promise, though their links are alike both ways, and in 5 the fourth. `webrtc-failures` missed two of its expectations.
  That would befall every fleet, while the late packets need a wrong clock, an uneven link and a path near the limit together. So it was taken out again.
- For a client without ICE, TURN measures a last mile only as the call begins, and such a client [can be asked nothing later](bug-late-from-a-queued-uplink.md). Others are [challenged](bug-late-from-a-queued-uplink.md).
- Clocks must still run within 100 ppm of each other.

**Tests.** `a_last_mile_that_is_slower_one_way_flatters_nothing`, `wall_clocks_that_agree_show_which_way_a_link_has_always_been_slower` and `no_age_is_too_low_on_a_link_that_has_always_been_slower_one_way_beside_a_disproved_clock` (trunk stories);
`both_last_miles_count_in_a_packets_age` and `a_long_last_mile_counts_in_full_for_a_client_without_ice` (TURN stories); `a_last_mile_counts_with_its_whole_round_trip` (`ice/src/path.rs`).

## A clock that is far out

The sound bound now counts on just those links whose bounds disprove the wall clocks, as they are and as they first were (`Clock::other_offsets`). Both relays see that, so nothing is sent. Admission and routing count it.

**What it cost.** Beside a relay that started with such a clock, London to Sydney counts 167 ms and not 125. A link between sites without positions counts its whole round trip. Calls that are then too slow are refused, or fall silent if they fail over to that relay. Setting the clock right ends it, with no restart.
The simulator's timestamps are not wall clocks, so its worlds keep the even split, as fleets with right clocks do. Only the trunk's stories show this price.

**What was tried.** We first used the bound only if `adjtimex` said that a clock was unsynchronised, and told the peer so. But the systemd unit forbids that call, and a link's own bounds are better evidence.

**What is left.** A clock that is wrong by less than the link's delay passes for right, and makes ages on an uneven link too low by its error at most. Positions that are too far apart do the same by theirs.
The tests are `a_clock_that_is_far_out_costs_what_light_leaves_open_until_it_is_set_right` and `one_that_is_only_a_little_wrong_flatters_an_uneven_link_by_its_error_at_most`.

Tests of the limit: `a_clock_that_was_right_only_before_this_session_flatters_by_its_error_at_most`.

**Closed** as a true limit: [late where no relay sees](../../decisions/testing/twelve-limits.md#late-where-no-relay-sees).
