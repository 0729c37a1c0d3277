# WebRTC calls that ended just before their edge's restart were never logged

Status: partly mended

**Found by** a tester.

**How it showed.** Six calls ended, and 5 s later the relays of one party's site were restarted in turn. No log had a line for any, and none was counted.

**Cause.** A WebRTC party is given up after 20 s of silence, so the restarted edge never sent its half. The other half said `vanished`, and a keeper drops such a half if it is alone, since its party may only have moved.

**Fix.** In the last 35 s of its wait, the keeper asks all the edges that either party may turn to (`Relay::call_roll`). If each says that it knows neither, the call is logged with one half. An edge that does not answer may be cut off with the call, so silence counts for nothing. A keeper that is told to stop saves such halves for its next run.

**Cost.** About a dozen signals and their answers, up to four times, for each call with one such half. Its record comes 90 s late.

**What is left.** The call is still lost if one of those edges stays down, or has an earlier version, or if the keeper crashes in those 90 s, or is not back within 80 s of getting its half. A keeper asks after 1,024 calls at a time. By the code, one that has counted a call and restarted counts it again, if an edge that was cut off then reports a party that had moved. No test shows these.

**Tests.** `a_webrtc_call_that_ended_just_before_its_edge_restarted_is_counted` and `but_not_while_its_other_party_stays_or_may_do_so` (relay), and `operations/stock_records.py term` and `kill`.
