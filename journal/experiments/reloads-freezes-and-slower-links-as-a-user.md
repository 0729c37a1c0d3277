# Reloads, frozen video and slower links, as a user meets them

A tester who wrote none of the code tried three fixes on real processes: `81831802`, `27bc3487` and `50ef607b`.
The program was a release build of `87a13d7f`, on three cores of a busy machine. "Before" is a build from before all three. Pages ran in Chromium, with `clients/js`.

## Records that are still wrong

These have [since been mended](../decisions/operations/blame-only-what-was-measured.md).

| steps | the record | before |
|---|---|---|
| A moves to its second edge, and is then reloaded, which takes it back to its first | **usable**, with a longest gap of 48 to 68 ms, in 3 runs of 4. B's edge had a gap of 424 to 466 ms. The fourth run had a stall too, and blamed A's gap on B | usable, 1 of 1 |
| A is reloaded. Three seconds later B's uplink loses everything for 900 ms | **A's network** in one run, **the overlay** in one, and B's network, which is right, in one | B's network, 2 of 2 |
| B turns its camera off and on twice, by its transceiver's `direction`. There is no fault | **unusable because of A's network**, 2 of 2. A's browser counted 9 and 19 packets of video as lost, and its edge none | the same, 1 of 1 |

The blame on A in the second row seems to have come with `81831802`. B changed edge in its outage, so neither of its edges saw that gap.
`is_harmed_only_by_handshakes` goes by those edges alone, and `note_loss_between_edges` adds the gap later. The other causes were not traced.
That verdict is now `unknown` if the sender lost packets between two edges, since either could be the cause. Doubting every sender that has changed edge was tried first, and lost a right verdict in another test.
`a_reloaded_page_is_not_blamed_for_an_outage_that_took_the_sender_to_another_edge` blamed A without that. It was not tried again in a browser.

## What held

- **Reloads on one edge** were blamed on the reloaded page: B once, A twice, each in turn, and a sender of video. So was a reload during which the page's edge was drained, in 2 runs.
- **Video** both ways was usable. So was a camera turned off by `replaceTrack(null)`, `enabled` or `active`, in one call each. An outage of 800 ms of a video sender's uplink was blamed on that sender.
- **`meshline demo`** carried 40 calls, served its dashboard and ended with status 0. All 11 calls on the killed relay had gaps under 200 ms.
- **Slower links.** Three links of the demo gained 30, 60 and 120 ms for 35 s. Read once a second, none showed its old delay in that time, and each was back within 3 s of the end.

## `tests/outside/records_agree.py`

These are the first batch of seed 755968: 314 library and WebRTC calls, under 12 faults.

| program | beside | agree | the lab's promises |
|---|---|---|---|
| `87a13d7f` | browsers, which filled the cores | **298 (94.9%), under the bar of 99%** | **admission broken**, by one call's gap of 200 ms |
| `87a13d7f` | the next row | 312 | held |
| before | the row above | 311 | held |

Every disagreement was a WebRTC call. In the first row nine records blamed the overlay and five were `unknown` where the judge found the call usable. Two said usable at gaps of 200 and 222 ms.
Those were not traced, and the older program was not run under that load. In the other two rows every disagreement was an `unknown`, and all 31 complete records with video were usable.
No record of the three runs had `"freeze"` among what was not measured.

## Not tried

TURN batches, which were begun and stopped for time. Firefox. A page that sends no reports. A shared screen. A freeze of slow video, so no run produced the new `unknown`. Peak load.
