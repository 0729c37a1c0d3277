# Braiding long hops

**The problem.** When a far gateway dies, its peer learns of it a round trip late, and everything sent meanwhile is
late by that much again. The gap is the round trip, plus detection, plus the time between frames, so over about
115 ms of round trip the death of one relay is heard. Some hops can't be shortened: there is nothing between
Sydney and Los Angeles. The design accepted that loss.

**The idea.** Don't detect faster; make the failure not a gap. On a long hop the near gateway sends each call to two
far gateways by turns, changing every 20 ms. If one dies, every other packet still arrives on time, and the rest
are replayed a round trip later, mostly inside their 400 ms. Nothing is sent twice, and nothing is kept for a
call: the strand follows from the frame's age.

`scenarios/many-failures.toml` on measured round trips, three seeds, simulated at `e03f685`:

| | usable when a relay fails | when a link fails | audio gap p99, ms | wire ratio |
|---|---|---|---|---|
| `braid=false` | 79.0% | 98.5% | 250 | 1.33 |
| `braid=true`, the default | **100%** | 99.2% | 168 | 1.33 |

**A caution on those shares.** With braiding, more calls touch any one far relay, so more count as hit, and that alone
would raise the share. The share of *all* calls that stayed usable, which has no such bias, rose from 90.5% to 98.5%
on the worst seed.

**What it costs.** In a small site the first strand goes straight to the far caller's edge, and the second needs one
more hop inside the site. That is why short hops are not braided.

**Set aside without building.** Choosing the strand at random needs no clock, but nine packets in a row then fall on the
dead one about once in 170 deaths. Sending the second strand to the caller's standby would save the extra hop, but a
standby learns a roaming caller's new address up to a second late.
