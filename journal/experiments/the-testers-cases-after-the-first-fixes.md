# The testers' cases after the first fixes

The cases that showed the bugs of 0.3.0 ran once more, as their authors wrote them, on a release build of `7cd4b750`. Most had two cores, and those at peak load ten.
Their controls were not run again.

Of 103 that were counted, 95 passed. Three long ones were not waited for, and seven at peak load were left out. [The benchmarks](the-fixes-at-peak-load-beside-0-3-0.md) cover four of those.

| case | what it showed |
|---|---|
| `removal.py down` | [nothing was acknowledged for 5.1 s](../bugs/mailbox/bug-a-revocation-cost-a-cell-its-quorum.md) |
| `hosts_changes.py lanes` | [5 of 8 calls by ICE were silent](../bugs/floating/bug-a-change-of-lanes-ended-bare-calls.md) |
| `congested-link-with-room`, `margins-on-a-long-path`, `lone-lossy-relay` | their open bugs, with gaps of 1.2 to 3 s. Nothing has been done about them |
| `tcp-resends-late`, `camera-is-refused` | a limit of TCP, and a fault of the judge, as [the sweeps' report](why-the-sweeps-fail.md) has them |
| `join_erases_overruled_denial.py` | it did not run, since its set-up needs a bug that is mended. The project's copy has another set-up |

| at peak load | result |
|---|---|
| `at_peak.py second_site` | none of 550 admitted calls was silent for a second after a link's cut. The longest gap was 77 ms |
| `at_peak.py overload` | nothing was lost after the overload. During it only 33% of the packets came, with gaps of up to 4.4 s |
| `halved_link.py library` | all 1,322 calls stayed usable, with 0.59 changes of path for each, so it is no longer expected to fail |
