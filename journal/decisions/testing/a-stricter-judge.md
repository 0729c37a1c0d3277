# A stricter judge, and the baseline

## The problem

The judge passed runs that no caller would have:

- One packet in 150 ms counted as video that flows. In `thin-fallback.toml` no call got a complete frame for 22 s, and the longest gap was "300 ms".
- `admission` could be broken only by the emulated network's queues. What a relay dropped itself did not count.
- `recovery` "held" whenever any fault hit a call, even if several failures had excused every gap.

Video gaps now end only with a complete frame, and recovery is exercised only by a single failure.

## Who is to blame for a call that no fault hit

| option | why, or why not |
|---|---|
| Read the relays' drop counters | The judge would take the relays' word, and would change with every queueing design. |
| Blame a relay when its link or core looks busy | A relay that misjudges its link drops packets while the link is idle. |
| **Elimination** | The judge knows all that the emulated world does to a call. What that can't explain, the relays did. |

Elimination needs an allowance for the world's own loss, jitter and stalls ([the rule](../../history/the-judges-finer-rules.md#where-there-was-a-choice)).
The first version excused packets that a link lost, but not the same packets when repair made them slow: "1 of 64 took 300 ms", on a link
3% full with 1% loss. That wrongly blamed relays in 32 of the 76 seeds that it flagged, and was corrected. The rule still can't tell a shortage
from a bad choice of path, and it is blind while a `degrade` or `lossy` fault is on a call's way. There only an overfilled queue counts.

## The baseline

It is the relay of `7a31842` with the judge of `4029263` and that correction, and no other change.

**521 of 10,000 seeds fail** (`meshline sim sweep --first 2000000 --seeds 10000`). The former judge failed 21 of another 10,000.

| cause | seeds |
|---|---|
| recovery: a gap of a second | 473 |
| admission: relays dropped, held up or slowed a call | 44, of which 8 also had such a gap |
| admission: a queue of the network was overfilled | 13, of which 1 did |
| a dropped call, at most once, control, ledgers, a panic | 0 |

The scenarios, simulated on their own seeds with measured round trips, before the correction (which can only clear a verdict on admission):

| scenario | calls usable | worst fault, usable | longest gap, ms | video delivered | bytes between sites a payload byte | verdict |
|---|---|---|---|---|---|---|
| big-relay | 100% | 100% | 123 | | 3.01 | met |
| control-chaos | 100% | 100% | 164 | | 3.15 | met |
| herd | 100% | 100% | 160 | 100% | 1.78 | met |
| hubs | 90.7% | 39.5% | 1,733 | 100% | 1.77 | recovery and admission broken |
| lossy-links | 100% | 100% | 186 | 100% | 1.20 | met |
| lossy-long-haul | 100% | | 118 | 99.9% | 1.41 | met |
| noisy-hosts | 65.2% | 59.7% | 263 | 100% | 1.59 | missed |
| single-failures | 100% | 100% | 154 | 100% | 1.83 | met |
| steady | 100% | | 101 | 100% | 1.83 | met |
| surge | 100% | 100% | 142 | 100% | 1.51 | met |
| thin-fallback | 0% | 0% | 22,022 | 31.9% | 2.65 | recovery broken |
| twenty-sites | 97.8% | 60.0% | 286 | 100% | 2.52 | missed |

`sim-herd` and `sim-planet` were not run to the end. The other scenarios use keys that this commit does not know.

26 runs of pinned worlds failed the new judge. They went on a list that could only shrink, and still had to pass their old checks
under the old rules. The list is now empty, and has been deleted with those rules.

## Four bugs found by reading

All four were reproduced by tests.

- Removing the last site panicked a gateway with video waiting for it. Links are now never dropped.
- A new session after 3 GB read as 1.3 GB just sent, and a count of datagrams wrapped within a second at 1 Gbit/s. Second copies had the
  priority of frames sent round a failure. These three went with the code that the scheduler replaced (`12f3035`), so their mends and tests were not kept.

The new test of a fast, long-lived link (`gigabit.toml`) found a miss of its own, measured before `12f3035`. A site's only relay restarts, and its 500 calls'
audio is back in 0.1 s. Their video takes up to 2.5 s, on a link that is 73% full. The cause was not found, and the test does not check recovery.

## No overlay

The old comparison held the same relays to the direct path, and put six or eighteen faults in one run. Loss is judged over a whole call,
so the cuts' losses were charged to the relay faults: "24%" and "14%". With one crash alone those relays keep 98 to 100%, since they still have a standby.
`--plain` has none, and `scripts/compare-with-plain` puts one fault in each run. The README has the figures.

## A dark site

An outage stops several relays at once, so the judge excused every gap after it, and called promise 1 "not exercised". A tester then found gaps of 2.7 s behind that verdict.
Now an outage is one failure, like the cut of a shared risk, unless something else fails within 3 s. A partition of many links is still an excuse.

| option | |
|---|---|
| a second verdict, for outages alone | nothing that passed would fail, and so the gaps would be as easy to overlook as before |
| **the same verdict** | chosen. `faults.N.excuses_recovery` says which faults still excuse a gap |

`one_of_several` is still true for an outage, so the sweeps' usable share can be compared with earlier ones. Their count of failed seeds can't.

One pinned world then broke the promise, `young-in-an-outage`. It was pinned for [that very gap](../../bugs/webrtc/bug-a-young-browser-has-no-other-site.md). Two seeds of another showed [a new bug](../../bugs/failover/bug-a-far-fallback-that-has-restarted.md). `site-outage.toml` and `dark-sites.toml` hold it.
