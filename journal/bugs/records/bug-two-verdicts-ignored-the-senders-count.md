# Two verdicts ignored what the sender's edge had counted

Status: mended

**Found by** `tests/outside/records_agree.py`, on seed 500546 and a busy machine. All 1,063 calls had one record. Fifteen said `unknown` of a usable call, all by TURN, and three contradicted the judge:

| how it showed | cause | fix |
|---|---|---|
| a TURN server stopped 0.6 s before its call ended, which was recorded as usable | its stretch showed no harm, and nothing came after it | a call is `unknown` if more was sent than an unfinished party's edges saw |
| six lost packets of video made a WebRTC call unusable | they were weighed against 418 of 1,044, since the dead edge's count was gone | after a failure they are weighed against the sender's count |

The third is [not mended](../../decisions/operations/records-without-keepers.md#what-is-left): five packets that had waited for a TURN call's admission counted as slow. That check has not been run since, and has no restarts, mutes or second streams.

**Tests.** `a_call_is_not_known_to_be_usable_if_media_was_sent_after_a_partys_last_stretch` and `video_that_is_lost_with_an_edge_is_weighed_against_all_that_was_sent`.
