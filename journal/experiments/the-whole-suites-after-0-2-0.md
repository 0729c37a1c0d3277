# The whole suites on real processes, after the fixes to 0.2.0

The runs are of `6112b41e`, except in the last section. The cases were not run with `--control`.

## The findings' cases

Three to five [cases](../../tests/outside/findings/README.md) shared each pair of cores. The counts are of each case's first run.

| group | cases | passed | known | showed | did not run | did not show |
|---|---|---|---|---|---|---|
| messages | 194 | 185 | 3 | 1 | 4 | 1 |
| fleet | 165 | 163 | 1 | 1 | 0 | 0 |
| stores | 137 | 132 | 0 | 0 | 5 | 0 |
| reports | 121 | 116 | 1 | 2 | 2 | 0 |
| strangers | 97 | 91 | 5 | 1 | 0 | 0 |
| calls | 201 | 185 | 6 | 7 | 3 | 0 |
| all | 915 | 872 | 16 | 12 | 14 | 1 |

These failed again when each was run once on two cores of its own:

| case | what happened | with 0.2.0 | cause |
|---|---|---|---|
| `mixed_counts.py slow GROUP=8` | 76% of a TURN client's video was lost | passes | [a regression](../bugs/packet-age/bug-slow-video-with-long-groups-is-dropped.md). This case has since been mended |
| `procedures.py moved-state` | a confirmed denial was gone after a reload and a power cut | shows | [a relay noticed the new path up to a second late](../bugs/directory/bug-a-reload-moved-the-directory-and-wrote-nothing.md). It has since been mended |
| `redial.py full RETRY=1.0` | one or two calls of eight did not outlive a crash | shows | [a party that dials as a refusal ends lacks standbys](../bugs/webrtc/bug-a-webrtc-refusal-renewed-itself.md) |
| `split_site.py split low both` | gaps of up to 5.5 s, where the case allows 5 | shows, with 6.0 s | **not traced.** [Its bug](../bugs/failover/bug-an-edge-and-its-standby-are-cut-off-together.md) is only partly mended |
| `alerts_and_readiness.py unlinked` | its call was refused for `capacity`, so it did not run | the same | it calls as soon as the direct link is taken out. In a trial, calls were refused for up to a second then, and later ones took the way round |
| `each_fault.py cell` | `status` exited with 1 | passes | the case was out of date: `status` now fails while a cell answers no caller. It now demands that, and passes |
| `twin.py twin` | 4, and then 15, of 32 calls fell silent | not run | **not traced.** All calls stopped together as more joined, and the later ones heard nothing, as if its 96 parties had overloaded two cores |

These failed on shared cores, and passed in that one run alone. That points to load, and does not rule out a race.

- Showed: `dialog-repeats.mjs firefox`, `slow_gateway.py`, `plain-pages.mjs muted-crash` and `video-crash`, `each_fault.py cut-off`, `restarted-standby.mjs pause`.
- Did not run: `damaged_database.py goodbye`, `stall` and `copies`, `full_file.py itself`, `after_a_loss.py full`, `reasons.py repeat pages`, `dialog.mjs firefox 3`, `backlog_is_lost.py many`, `shared_pipe.py`, `increases.py late`.

The open race `plain_readers.py closing` showed only alone.
`suspended_messages.py stall`, `starved_transit.py audio` and `records_misjudge_streams.py mute-still` did not run on shared cores. They need more cores.

## The testers' original scripts

Of the 149 that showed bugs in 0.2.0, 140 passed, on the same shared cores.

| script | verdict | |
|---|---|---|
| `cell_down.py slow`, `still.mjs frozen` | showed | both are open |
| `suspended_messages.py stall` | showed | messages took up to 13 s: [a known issue](../bugs/call-control/bug-a-suspended-calls-messages-wait.md) |
| `gaps.mjs twice` | showed | it measured 11 gaps, and the page told of 12. Its copy among the findings' cases passed |
| `last_words.py old-file`, `expired.py old-state`, `media.mjs offer-paused` | did not run | their copies passed |
| `starved_transit.py audio`, `records_misjudge_streams.py mute-still` | did not run | as above |

## The outside check

10 stories of 137 failed, on seed 921897: [the verdicts](../../tests/outside/README.md#the-verdicts). A few light cases ran beside it for two minutes.

Two runs of `42313ddb`, on seeds 310797 and 929444, had 11 and 10 failures. Of those, `way_round`, `hostile_party`, `deep_queues`, `full_links`, `tcp_floods`, `whole_upgrade`, `strangers` and `damaged_disks` held this time.
So three failures of those runs did not come again, and remain **not traced**: 3% lost in a flood (`strangers`), 26% lost after a crash in a full fleet (`full_relays`), and a story that failed as it spoilt a disk (`damaged_disks`).

## At `26a57a15`

Of the 149 scripts that showed bugs in 0.2.0, 145 passed, each on two cores. `cell_down.py slow`, `still.mjs frozen` and `gaps.mjs twice` showed as above, and `mute-still` did not run.

A tester's random load ran six times for two minutes, with 956 calls of `connect`, C and pages under Node. It restarts, doubles, pauses and denies parties while relays and stores fail. Its checker is not in the repository.
Every one of the 25,287 acknowledged messages that it judged arrived. It left out 154 behind an expired token that may never have joined. These were flagged:

| flag | how many | what was seen |
|---|---|---|
| a run ended `lost` | 16 | nearly all pages. **Not read** |
| a denied call's later run was not refused | 4 | **not read** |
| a join had no answer in 5 s | 4 | each as a relay was cut off or emptied. **Not traced** |
| a reloaded page's count of sent messages was below what had arrived | 5 | **not read.** It may be the numbers that a page gives up |
| messages were acknowledged after `settled` | 2 | one call was read. Its cell was in doubt, so that is [known](../bugs/call-control/bug-settled-is-not-final.md) |
| two runs' messages were out of order | 2 | one after a loss of disks. In the other a page was paused before it had joined |
| a message came again after `settled` | 1 | with its mark. A replaced run had been handed it |
| the latest state was called old, and a replaced run did not end | 1 each | **not read** |
