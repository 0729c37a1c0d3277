# With a hook that takes over a second, a cut between siblings loses allocations

Status: open.

**Found by** a tester of the fixes to floating addresses, on real processes.

**How it showed.** The two relays of a site could not reach each other for 6 s, while a new client allocated every 0.1 s. Afterwards, allocations that had been granted during the cut got 437 for a Refresh. Those from before it were kept.

| the hook takes | gone, of 65 |
|---|---|
| 0.6 s | 0 |
| 1.2 s | 24 |
| 2 s | 20 in both runs, and 20 with 0.3.0 |
| 4 s | 41 |
| 2 s, with no cut | 0 |

The manual allows a hook 30 s.

**Cause.** A holder waits about 1 s for a silent heir, whatever the hook takes (`Context::grace`). It then goes on alone, while the heir's hook still runs.
The heir begins a term when that has taken effect, and the old holder claims the address back. Both terms grant allocations, and when the cut heals one term's records are dropped.

**A possible fix.** Wait for as long as a hook can take, and end a hook that takes longer. Or have the two terms merge their records.

**Test.** Among the findings' cases: `heirs/late_hook.py`.
