# Lost links, survivors, and cases for the dashboard

A tester who wrote none of the code tried the fixes to forwarding and admission (`b363fb30` to `793e8f68`) on real processes, on four cores of a crowded machine. Most rows are one run.

## The fixes

| what was tried | result | 0.3.0 |
|---|---|---|
| Ten calls, and one to three of a site's four or six relays lose a link (`gateways/lost_link.py`) | longest gap 0.07 to 0.28 s, in 5 runs | with two of four lost, a party went silent in both runs |
| The same beside relays of 0.3.0 | held if the lost relays were new, or with a third site. With one new and one old lost relay, 4 parties of 20 went silent in one run of two | |
| New calls after such a loss (`gateways/new_calls.py`) | [some fail](../bugs/admission/bug-new-calls-fail-where-gateways-have-lost-a-link.md) | more fail |
| Six small fleets lose up to half of their relays, down to a lone survivor (`gateways/survivors.py`) | all 18 new calls were heard within 0.5 s, from 0.3 s after the kill | within 0.9 s |
| Twelve pauses of 120 ms under four video calls, also beside 0.3.0 (`gateways/stalls.py`) | longest gap 0.14 s, and a new call was admitted | not run |
| A site's two relays lose each other, 110 ms from the far site, with the library's parties | no gap | no gap either, so this did not try the fix |

One run beside 0.3.0 lost a third of every party's audio while browsers filled the same cores. It held when they had ended.

Those commits changed no assertion or limit of a test of 0.3.0. The trunk's rig now tells an endpoint when each datagram arrived, as the daemon does.

`f15bf37d` and `042a0099` were only read. They raise `most_busy` in `at_twice_the_work_whole_calls_give_way_and_the_rest_stay_usable` (for WebRTC) and in `one_big_edge_dies_unnoticed_by_the_calls_of_siblings_that_use_all_their_cores`.
Both keep their faults and limits, and about the load that they admitted before. But neither now tries the default policy there, under which the second world refuses calls.

## The dashboard and the records

Items 1, 2, 4, 5 and 6 of [the earlier report](the-dashboard-and-the-example-in-a-browser.md) now have cases in `screens/`, as have a user's list, the double click, and [a camera that is turned off](../bugs/records/bug-a-camera-turned-off-was-blamed-on-the-receiver.md). These have none:

- **A slow link that is announced as recovered** did not show in four runs.
- **A reload that changes edge and is recorded as usable** did not show in four runs. The page had moved because its edge was blocked or restarted, and each record blamed that page.
- **A sender's outage that is blamed on the overlay** did not show in two runs. Both blamed the receiver, which had been reloaded 3 s before.
- "The call goes on" after a hang-up, and the layout on a small screen, were not tried.

## Leads

- In three of those four runs, a link with 80 ms added read "0 ms slower" 40 s after its site's blackout. In the fourth it read 153 ms. Whether the lab still added the delay was not checked.
- Not tried: overloaded lanes, and so the wait in acknowledgements and the suspension of transit. Braiding with WebRTC callers. A relay that is cut off, rather than a survivor.
