# Call records counted calls twice, and called some usable that were not

Status: mended

**Since then.** There are no keepers now. Lines are merged by name, so a cut can't make a second record. [Records without keepers](../../decisions/operations/records-without-keepers.md) has the design. The rest of this entry is about `61ee3f41`.

**How it showed.** In a fleet that had collapsed, 11,999 calls left 20,109 lines. In another run the judge found 20 unusable calls and the records 8; all were WebRTC calls at or to a dark site.

**Cause.** A keeper counted a call again whenever a later report replaced one of a party that had only seemed to vanish. And no edge noted the gap of a WebRTC party whose whole site had failed.

**Fix.** A keeper counts a call once, and later reports only mend the record that it shows (`relay/src/record.rs`). A spare keeper that has seen a call end, and was told that the first counts it, never does. An edge that takes over a party from a dark site notes a gap of 300 ms,
which is the least that this takes (`relay/src/edge/history.rs`). The library now also notes a silence in which everything was dropped as late until the call ended.

**What it cost.** The totals and the log keep the first verdict on a call. A WebRTC party that is handed over by a draining site to which its new edge has no trunk is wrongly given that gap.

**What is left.** Two keepers can each count a call across a cut, and no fix is possible. A spare that gets a report which the first keeper can't be sent does not know whether that one is dead, or has counted an earlier report.
If it stays silent, the calls of a failed site are never counted, and those matter most. Both log lines name the call, so a reader of the logs can drop one.

**Tests.** `a_call_whose_edges_keep_losing_its_parties_is_counted_once`; `the_record_shows_the_gap_of_a_party_whose_site_went_dark`; `a_call_is_counted_once_though_each_keeper_was_once_the_first`; `known_issue_a_call_is_counted_by_both_keepers_across_a_cut`.
