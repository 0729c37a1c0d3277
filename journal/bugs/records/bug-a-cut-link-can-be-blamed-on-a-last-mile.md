# A cut link can be blamed on a WebRTC party's last mile

Status: open.

**Found by** random calls in Chromium (`screens/random_records.mjs`).

**How it showed.** The link between two sites was cut for about a second. The pages had no gap over 40 ms, and lost two packets each. The record had a gap of 219 ms, and blamed B's last mile. That was one such call of six. The other five were `unknown`.

**Cause,** by reading. After the cut a party sends to edges at two sites by turns, and each takes the other's packets for lost. The record doubts such a loss, but only if the gap is under 200 ms and the other party's edges lost far less.

**A possible fix.** Doubt any harm of under a second on the uplink of a stock client that has had edges at two sites. That has not been tried.

**Test.** Among the findings' cases: `screens/random_records.mjs 14..15`. It is a race.
