# A longer beat under load

**It was built and taken back.** [A later form](a-beat-that-fills-a-turn.md) was kept. It follows [letting input gather](letting-input-gather.md) and [a flat profile](a-flat-profile.md#the-beat-against-the-delay).

## The problem

A lane lets input gather for 1.4 ms, and for less as its load rises, so that a turn has at most 40 datagrams. That serves an aim of 3 ms for the p99 through two edges, which it has never met.
It makes the beat quickest just where time is dearest, and a lane admits calls by how busy it is. A call has 300 ms, so a p99 of 12 seemed a fair price.

## The options

A tester first tried a fixed tick of 4 ms, at loads that filled 35 to 55% of a core:

| calls | gain |
|---|---|
| WebRTC audio; the same with 20 trunks | 1.16; 1.29 |
| WebRTC video | 1.15 |
| TURN audio | 1.22 |

| option | result |
|---|---|
| always 4 ms | a nearly idle relay would add 2 ms to each packet, and has no use for the time |
| 4 ms above a quarter busy, and 1.4 below | not built. The longer beat makes the lane less busy, so near the threshold it would swing |
| in proportion to `busy`: 1.4 ms up to 7%, and 4 from 20% | built, in the commit "Let input gather for 4 ms on a busy lane". It fails a test of overload, as below |
| 1.4 ms at any load, where a site of two now has about 0.6 | built, in "Keep the beat at 1.4 ms under any load, since 4 makes audio late in an overload". It fails three other tests. Its gain was not measured |
| no limit on a turn's datagrams, as in the trial | most distributions give a socket 416 kB, which holds 184 full datagrams. A lane with video reads 280 in 4 ms. So both kept a limit, of a quarter of the buffer that the kernel has granted: 46 datagrams there, and 910 with 4 MiB |

## What 4 ms gains by itself

| | gain | p50; p99 through two edges, ms |
|---|---|---|
| WebRTC audio, 700 calls | 1.08, 1.11 | 6.1; 11.1. Before: 3.4; 6 to 10 |
| the library's audio, 700 calls | 1.06, 1.07 | 6.3; 11 |
| WebRTC audio, with the core 80% busy, on another machine | 1.02, 1.04 | |

The first two are from a crowded Xeon, [in one rig](a-record-that-is-cheap-to-fetch.md#how-it-was-measured) whose two edges had one beat each. That understates it, since each edge gets the other's bundles.

**The gain ends where the core is full,** because a lane that never sleeps has long turns whatever its beat. That explains why the tester's three changes gave 1.46 at a usual load and only 1.24 at the limit:
the other two gave 1.19 and 1.03 by themselves, which is 1.23. So the beat raises the calls that are admitted, and not those that a core can carry. [The reserve](../admission/what-a-lane-really-inherits.md) was measured again with it.

## What the simulator found

Its model of a real lane wakes for each datagram. Both commits moved `Beat` into the core and had that model run it. So worlds with `host_scale`, `core_share` or a `starve` fault had the delay, the late timers and the bursts.
A modelled wake-up costs nothing, so they had little of the gain.

With 4 ms, `one_that_they_have_not_costs_some_video_and_no_audio` failed. An edge dies, its siblings lack the time for its callers, and no audio may suffer. It had passed on an earlier day's code, so it was run on more seeds:

| beat | seeds that fail |
|---|---|
| none, as the simulator has it | 0 of 40 |
| 0.5 ms | 0 of 20 |
| 1.4 ms | 0 of 20 |
| 2.5 ms | 4 of 40 |
| 3 ms | 3 of 40 |
| up to 4 ms, by `busy` | 5 of 40, and 3 of 20 with chores at their own pace |
| the same, but 1.4 above 80% busy | 3 of 20 |
| the same, but 1.4 while overloaded or standing in | 3 of 20 |

In the three that were traced, the harm comes in the 400 ms after the death, before video is shed. The backlog, the callers' bundling and the path then add up to about 300 ms with any beat. A few more, at relays that are not in trouble themselves, make over 1% of a call's audio slow.
So the guess that a lane could simply hurry when it is in trouble was wrong. On real processes the library's longest gap at a crash was 149 to 169 ms with 4 ms, where 200 is heard.

A steady 1.4 ms passed that test, but not these, each on its one seed:

| test | limit | with 1.4 ms | with today's beat, its 40 datagrams scaled to the host |
|---|---|---|---|
| `busy_neighbours_take_a_full_sites_parties_over_in_200_ms` | a median gap under 200 ms | **208** | passes |
| `they_are_heard_within_the_second_though_the_siblings_are_starved_just_then` | no gap of 1,000 ms | **1,082** | **1,020** |
| `a_failure_that_the_survivors_have_just_enough_time_for_goes_unheard` | all 130 calls usable | **129** | passes |

## The choice

Calls that stay usable through a failure come before calls for each core, so the beat stays as it is. To change only the daemon would have passed every test, but only because the simulator has no beat.

**That is itself a finding.** Real lanes do have one, of 0.5 to 1.4 ms, so the second test is passed only by a model that is a little quicker than the product.

## What is next

1. Give the model today's beat. Judge those tests by their rates over many seeds, and mend what fails.
2. Pay for a longer beat, perhaps by shedding video from a backlog of 80 ms and not 90, and by having no beat while bids are out.
3. A failover's chores are done 16 in a turn, so their timer must not wait for a longer beat. "Do a failover's chores at their own pace, and not at the beat's" has that.
