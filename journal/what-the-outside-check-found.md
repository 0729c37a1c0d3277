# What the check from outside found

[The list of promises](../tests/outside/README.md) gives the latest verdict on each. This page keeps the earlier runs, and every failure in them. All were release builds.

## On one machine

| commit | seed | verdict |
|---|---|---|
| `2f26951` | 147240 | **failed**, three times. A receiver that was stopped as it wrote handed over packets of 560 and 801 ms. A refused party left without its acknowledged messages. A party that restarted without state went unheard for up to 3.7 s |
| `73b021a` | 147240 | all held |
| `530891a` | 794755 | all held |
| `30d2e60` | 161767 | all held |
| `7b485d5` | 840636 | all held. The longest gap was 537 ms. Of 24 calls, 2 noticed a lossy relay, 3 a congested link and 3 a link with bursts of loss |
| `7a84e66` | 906623 | **failed**: [a first message was printed twice](#a-first-message-that-was-printed-twice). The longest gap was 424 ms. Of 24 calls, 1 noticed a lossy relay and 2 a congested link; when full, 3 of 9 and 1 of 8 noticed a cut |
| `67c5af4` | 906623 | all held, in the stories of that time |
| `67c5af4` | 405246 | **failed**, in the first whole run of [the stories that were added then](#what-new-stories-found) |
| `4b7616c` | 997523 | **failed**: `silent_rot`, `slow_readers`, and `only_link` twice |
| `6e62f65` | 776673 | **failed**: `slow_readers`, `stuck_and_orphaned`, `way_round`, and `only_link` twice. No message was lost or repeated |
| `d888579` | 267796 | **failed**: `only_link` and `one_gateway`, for uneven audio. With two loosened checks restored, `etcd_at_its_quota` and `way_round` failed too, when run alone |

Later runs:

| where | commit | seed | load | verdict |
|---|---|---|---|---|
| one machine, very busy with other work | `c057ff0` | 2 | 56 stories | **failed**, in eight stories |
| one machine of eight cores | `2c7d6c6` | 267796 | 49 stories | **failed**, in `full_relays` and `strangers` |
| the same | `9160971` | 267796 | 49 stories | **failed**, in `starved`, `real_queues` and `full_links` |
| one quiet machine of eight cores | `2c0278f` | 267796 | 793 calls, 1,359,903 packets, 119,866 messages | all held |
| one machine, busy with other work | `9937519` | 267796 | the same stories | **failed**, in three stories |

At `c057ff0` the checker itself stalled 1,742 times, for up to 453 ms. Nine of 2,331 returning parties were not heard within 1 s; one of them, which the checker had stopped, died of a stray SIGHUP and left its messages uncollected.
A party had no standby to kill, the brake of `starved` did not hold, and `full_links` had a gap of 206 ms. None of that recurred on quiet machines.

One failure in that run was the check's own. Callers now ping their sites when they join, relays have long answered any ping, and `strangers` took the echoes for answers to a forged token.
Each ping now excuses its own echo, and nothing else. Someone else reviewed that change.

The first three promises held in every story at `2c7d6c6` and `9160971`. Their failures:

- `full_relays`, which held in both runs at `7ca91f2`, after `579a154`: after a crash, one call's video was held to the minimum for 9.5 s, although the dead edge was back in 1.3 s. Its sender ignored the rate, and it had a gap of 541 ms.
- `starved`: a relay admitted a call just after an overload, while shed video still hid its load. Mended in `2c7d6c6`.
- `real_queues`: behind a 2 s queue, calls kept 97.5% of their audio. [Partly mended](one-estimator-and-one-scheduler.md#the-drain-that-lasts-after-all) in `464b8e3`.
- `strangers` and `full_links`: one gap each, of 222 and 209 ms, while the checker or a relay was held up by its host. That is the likely cause, but it is not proved.

Of the three failures at `9937519`, one was a defect:

- `one_gateway`: calls got from 43 to 67% of their audio. A stream lost its turn when its oldest packet had expired. Three more runs of that commit were as uneven,
  and in three of `2c0278f`, on the same machine at the same time, the calls were within a point of each other.
- `full_links`: nine calls had a gap of 203 to 214 ms at one moment, for 158 to 171 ms of which the checker itself was stalled and sent nothing.
- `starved`: the brake did not hold. It reached its last step while all video still flowed, so the relay was never starved for long.

## On twenty machines

All had seed 2701.

| commit | verdict | usable, of the calls that single faults hit | longest that a store node was out | longest with no acknowledgement |
|---|---|---|---|---|
| `7071d38` | **failed**: 7 of 286 refused calls left without their messages. It also showed [two faults of the checker's own](checking-from-outside-on-many-machines.md) | | | |
| `2f26951` | **failed**: 2 of 227 did, and one party of a call was sometimes not told of its refusal | | 236 s | |
| `3fc32b1` | **failed**: 57 senders were not acknowledged within 30 s, and two messages were printed again after a kill | | 82 s | 48 s |
| `30d2e60` | **failed**: 1 sender of 925 waited over 30 s, when two nodes lost power 20 s apart. A crash and a pause of the leader each took over 4 s | 870 of 884 | 255 s | 25.2 s |
| `8a5fc73` | all held | 900 of 917 | 58 s | 14.6 s |
| `7b485d5` | **failed**: twice in 2,255 returns, a party that had restarted [was silent for over 2 s](checking-from-outside-on-many-machines.md) | 923 of 931 | 81 s | 14.5 s |
| `7a84e66` | all held | 870 of 883 | 29 s | 14.9 s |
| `d888579` | all held | 861 of 873 | 41 s | 14.8 s |

No stored letter was lost in any of them.

## What new stories found

About twenty lines of the list had said "not checked". Stories for them were first run at `67c5af4`. Those that are not mended keep their limits, and still fail.

| story | what happened | since then |
|---|---|---|
| `another_history` | A cell lost its disks and was founded again. All three nodes then went down, and one came back with a backup from before, whose log was higher. It became the host, and **75 of 75 acknowledged messages were lost** | mended by `4b7616c`. `restored` now tries the like after a restore |
| `silent_rot` | Bits were flipped in the letters on one disk of three. Receivers got **1 of 25 acknowledged messages**, and ended with `settled` true and no error | mended at `ed25164`: another copy is read |
| `state_files` | A party whose disk was full went on printing messages. Killed and resumed, it **printed 18 of them again** | mended by `4b7616c` |
| `only_link` | On a link of 60% of their load, 24 calls got from 23 to 82% of their audio, and not even shares. Through one gateway they got from 29 to 51% (`one_gateway`, at `43927a2`) | **not mended.** The documents no longer say that shares are even |
| `only_link` | At `4b7616c` and `6e62f65`, in two runs of three, some calls lost 10 to 15% of their audio while others still got video | mended at `f66ccd7`; it has held in two runs since |
| `way_round` | On a link with room for 32 of 40 calls, from 10 to 29 stayed, in nine runs | **not mended.** The documents now say so |
| `starved` | In one run of four, a relay that had been dropping video for 1.8 s admitted a new video call | mended at `bddbb99` |
| `slow_readers` | Now and then, a party that restarted just after its edge had died was silent for 1.3 s. If its pipe filled before `admitted` was printed, **media waited for the reader**. `stuck_and_orphaned` showed it in 15 calls of 16 | mended at `42f69e7` |

Six of the new checks were loosened after they first failed. Nothing acknowledged was at stake in any. A review found that two of those changes
hid real defects, and they were undone.

| first asked for | what happened | how it was loosened | now |
|---|---|---|---|
| an error within 9 s at a quota of 1 MiB | 3 MB were taken. etcd seems to notice only when it grants a lease | **the workload was changed so that it passed**, to a retention of 32 s | both workloads are run, and the first **fails** |
| that a call be admitted 2.5 s after its only link was congested | it is refused, though the link is idle | **a real defect was shown only as a figure** | a check again, which **fails** |
| that three lives without state all be acknowledged while the other party is away | the later ones were rejected | only what was acknowledged had to be delivered | the system was mended at `ed25164`. All must be acknowledged, and delivered in order |
| an error and working fetches when etcd's file system is full | etcd exits until there is space | it must only lose nothing, and come back | still so; the page on the mailbox was corrected |
| that nothing from an old state file reach the other party | messages with numbers that are still unused do, unacknowledged | no number may be repeated | still so; the page on control was corrected |
| that 95% of packets that take 385 ms arrive | 89 to 93% did | a figure, since no document promises delivery | still a figure, which has been 100% since `6e62f65` |

## A first message that was printed twice

In `stores`, `resumed-4a` was started with `--state`, was admitted, printed message 1 some 8 ms later, and was killed. Started again 4 s later,
it printed no `resumed`, as if it had no state, and printed message 1 again. It seems that a message can be printed before the state file is
first written, and that `FILE.printed` then counts for nothing. [The clients' page](../docs/clients.md#resuming-after-a-crash) promises that a kill
at any moment repeats none. A party now writes its state before it can hear anything (`67c5af4`), and a test of the library fails without that.

## Why a nearly empty fleet refuses calls

An earlier hour of endurance, at `008d54e`, had 15 refusals, and kept no reasons. `endure.py --minutes 10 --length-s 2 --seed 1` places nearly as many calls, on
links that they use under a tenth of. At `e059e12`, 12 of 3,755 were refused, all for `capacity` and in four bursts.

- **Nine came just after a link had been congested.** Its gateways go on asking calls to leave for 5 to 10 s after the congestion has ended,
  and in eight of the nine another link was cut meanwhile. Calls were then refused even where their direct link was sound. We suppose that
  they found no backup that would take them, where with those links down they would have been admitted unprotected.
- **Three came within 1.3 s of a relay's return from isolation.** Alone, it had made itself steward and taken all its site's links for down.

At `92172a7` the same faults gave 7 of 3,864, all in one burst of the first kind, after two congested links and a cut.

**The first kind is mended.** The supposition was right: a link that sheds calls though it carries under a tenth of its capacity now counts as
down when a new call looks for a backup. `crates/testing/sim/tests/found/refused-after-congestion.toml` plays those faults: of its 16 first seeds, 6 had
25 refusals in all at `e64d55a`, and none has any at `8425621`. Four minutes of `endure.py` at that commit refused none of 1,570 calls, but on
a busy machine, where the calls were fewer and the faults may have fallen otherwise.
