# Judging a change by rates, and not by pinned seeds

**The problem.** Any change shifts the timing of every simulated world. A pinned world that fails in one run of twenty then passes or fails by chance.
Four entries list worlds that flipped because signals were [added](../../bugs/tests/bug-worlds-that-more-signals-flipped.md), [removed](../../bugs/tests/bug-worlds-that-fewer-signals-flipped.md),
[made longer](../../bugs/tests/bug-worlds-that-longer-notes-flipped.md) or [sent at other times](../../bugs/tests/bug-two-worlds-that-a-change-of-timing-broke.md).
One expected failure had been given a new seed six times. And two builds were compared by eye, from `seeds.tsv`.

Three things were done. Every figure is simulated, on the built-in world, with the core of `6a4c57e6`.

## 1. Noise follows from the link and the time

Each link had one stream of draws, so one more datagram moved every later loss, burst and change of jitter. Now bursts have a stream of their own, and jitter is a hash of its period.
A datagram's own draws are a hash of its slot of time and its number in that slot. So datagrams of one instant are still lost independently.

We tried four lengths of slot, on 60 seeds of the second sweep. The new side sent one needless signal for each admitted leg: a withdrawal of a request that nobody had made.

| slot | seeds whose counts of calls are all unchanged | mean change in a seed's usable calls | twice the standard error of the main number |
|---|---|---|---|
| 0.1 ms | 44 | 0.27 | 1.7 |
| 1 ms | 46 | 0.32 | 2.5 |
| **20 ms** | 50 | 0.18 | 1.4 |
| the whole run, with only bursts and jitter fixed in time | 46 | 0.30 | 1.4 |
| for scale: no signal, but all datagrams' draws made anew | 42 | 0.45 | |

**We had expected much more.** With any slot, the bytes of five worlds in six still changed. A signal is acknowledged, which moves a bundle, which moves a timer, and from then on other datagrams meet the draws.
The differences between the rows are within noise. We took 20 ms since it did best, and since a small shift in time then seldom changes a datagram's slot.
So this alone would not have stopped pinned worlds from flipping.

Jitter now changes at fixed moments, where before a datagram started each period. Beside the released program, on 60 seeds of the second and the WebRTC sweeps, the main number moved by +0.1 ± 2.8 and +0.3 ± 5.3 points.

## 2. A world that depends on luck is a test of a rate

**Nudges.** Another seed is a poor way to vary a pinned world, since it also changes who calls whom and what is struck. A *nudge* starts the calls and faults up to 100 ms later, and keeps all else.
`trickle-behind-the-gate` shows its bug on one seed in twelve, and on 5 of 16 nudges of its own seed. `admitted-at-a-lossy-relay` shows it on one seed in 40, and on 3 of 10 nudges of seed 54.

**Which depend on luck.** We ran each test of one or a few worlds on 4 to 24 nudges, as many as fitted in 24 core-seconds. The tests of many seeds ran twice, each time with new noise.

| failed | test | it now allows |
|---|---|---|
| 1 of 24 | `audio_on_a_radio_is_not_interrupted_…`; `video_waits_as_soon_as_a_link_falls_behind` | 2 of 7; 2 of 10 |
| 1 of 40; 1 of 13 | `calls_go_home_by_the_paths_…`; `a_gateway_that_returns_to_a_limited_link_…` | 2 of 7 |
| 1 of 8 | `a_call_that_has_no_place_at_home_goes_there_…` | 2 of 7 for each of the library's two cases |
| 1 of 8 to 2 of 18 | `a_call_that_goes_home_is_counted_once_…`, `a_relay_that_is_losing_packets_keeps_…`, `video_takes_its_backup_as_soon_as_…`, `three_gaps_on_a_clean_link_…` | 3 of 8 |
| 2 of 12; 2 of 10 | `a_call_that_would_be_unheard_…`; `webrtc_parties_leave_a_relay_that_loses_a_tenth_…` | 3 of 8 |
| 3 of 19 | `a_browser_goes_home_at_once_…` | 4 of 10 |
| 1 of 6 | `backups_that_no_longer_fit_on_a_lossy_link_…` | 3 of 7 |
| 1 of 6; 1 of 4 | `a_stall_of_the_network_costs_its_own_delay_…`; `media_flows_again_when_a_busy_sites_only_relay_…` | 3 of 6 |
| 6 of 24 | `audio_on_a_late_backup_returns_…`, by one packet | 6 of 16 for each client, and never over two packets |
| 8 of 25 | `video_mostly_flows_behind_that_gate` | 6 of 9 |
| 11 of 20 | `a_dark_sites_callers_leave_no_gap_…`, which is [a new bug](../../bugs/admission/bug-a-slowed-neighbours-own-calls-often-suffer.md) | 15 of 18 |
| 5 of 8 | `probes_and_link_state_hardly_grow_…`: 16 lanes send 257 probes a second, and one lane 196 to 207 | the same factor, of the best of 20 runs with one lane |
| on a seed of many | `ledgers_hold_while_callers_are_moved_…`; `the_last_small_relay_of_a_site_cuts_none_…`; `new_calls_move_to_the_sibling_…` | 3 of 201; 2 of 41; 3 of 21 |

Each limit is set so that bad luck fails the test about once in a hundred changes, at the rate that was seen. What must never happen is still asserted in every run: late or repeated packets, and, where the test looked at them, wrong ledgers.
Eleven worlds have rates in `promises/known-issues.txt` too.

**Is that as strict?** Say that a bug comes back, and spoils some share of the runs. After any change the old test's seed was a random draw, so it failed with just that chance.

| share of runs that fail | 5% (luck) | 30% | 50% | 75% | all |
|---|---|---|---|---|---|
| one pinned seed fails | 5% | 30% | 50% | 75% | always |
| over 2 of 7 fail | 0.4% | 35% | 77% | 99% | always |
| over 3 of 8 fail | 0.04% | 19% | 64% | 97% | always |

So a rate is stricter about a bug that spoils half of the runs, and looser about a small rise. The worlds that fail in a third of their runs or more are the exception: their limits catch only a bug that spoils nearly all.

**Expected failures** try one run after another until one shows the bug, so they bound its rate from below. Four that needed a rare seed now try that seed's nudges first.
A fifth, in `far-apart`, showed on none of eight nudges, nor with more calls that begin as the edge dies. It still searches seeds, of which one in 25 shows it, at 15 core-seconds each.
Three showed in one run of 100 or more, at 4 core-seconds each, and nudges did not help. For two we wrote a smaller world that forces the cause, `lossy-relay-on-thin-links`, after trying eight.
For the third, media that stops while a relay loses a third of its packets, nine worlds showed nothing in 120 runs. It is now only bounded from above.

**What it costs.** The rates take about 220 core-seconds more, of some 3,000. Pinned worlds now run on one thread and not two, which saves 10 to 20% of theirs, or about as much. The search in `far-apart` can add some 400 after a change of timing, as it could before.

**Not chosen.**

- Running more nudges only when the world's own run fails. That costs nothing, but it is to run a test again until it passes, and is looser at every rate.
- Rates for all worlds. Five runs of each would add 2,000 core-seconds.

**What is left.** So few nudges miss most worlds that fail once in twenty or fifty runs. Some of those will still flip, and are to be converted then. Three tests of 31 to 147 seeds, whose bugs are open, passed both times and were left alone.

## 3. `meshline sim compare`

It runs each seed on both sides, each as a process, and reads the files that `sim sweep`, `sim faults` and `sim run` write. So the base may be an old program. It replaces `scripts/compare-policies`.

| test | |
|---|---|
| calls as independent trials | no: the calls of one world fail together |
| each strike of a row as a pair | no: it needs fewer runs, but strikes share their calls |
| Student's t on each seed's difference, with Holm's correction | no: most differences are 0 and a few are large, and a few equal ones give a variance of 0 |
| **exchanging each seed's two runs at random, and taking the clearest line each time** (Westfall and Young's max-T) | exact under any distribution, and for lines that move together. It needs eight seeds |

Lines with different numbers of seeds are tested apart, and share the 5%. Together, a row of eight seeds could never be as clear as chance makes one of 200.

| the new side | second sweep, 120 seeds: the main number, from 81.65% | the row `cut`, with WebRTC audio on radios, 8 seeds: from 100% | lines marked, of 9 |
|---|---|---|---|
| sends one needless signal for each leg | −0.4 ± 1.3 | 0 ± 0 | none |
| makes no detours | **−18.1** ± 9.0 | **−61.0** ± 1.3 | five, all worse |

The needless signal was also marked in none of the four comparisons of slots. The first use was to [switch off the later mechanisms](../../experiments/later-mechanisms-switched-off.md).

**Its limit.** Each side is judged by its own program's judge. Across a change of the judge, compare the usable shares, and not the seeds that failed.
