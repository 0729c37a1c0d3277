# A short power cut of young stores was reported as a loss

Status: mended

**Found by** a tester.

**How it showed.** Two stores lost power for a moment, soon after their first start. All mail came, but its receivers were told that some may be lost, and ended unsettled.

**Cause.** The small files by which a store knows its own disk were never synced, so the cut left them full of zeros. That looks like a backup.

**Fix.** Such a file, and its folder, are synced when it is first written. Later values may still be lost, which does no harm.

**Tests.** `tests/outside/findings/stores/short_power_cut.py`. It needs root for its loop devices, so it is run alone, and not by the runner. `scripts/test` has no disk that can lose power.
