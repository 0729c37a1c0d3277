# An overloaded TURN lane loses calls for good

Status: mended.

**Found by** a tester of failures at peak load, in 0.3.0. [The report](../../experiments/failures-at-peak-load-traced.md) has the method.

**Yes, a collapse outlasts its trigger.** After 10 s at twice its work, 9 to 13% of packets were still lost 20 s later, with gaps of 29.6 s. After 8 s, 3 to 9% were still lost 9 s later. The plain 5 s rows show it too: `one-double-turn` in 1 run of 2, and `one-theft-turn` in 2 of 2.

1. An admitted pair's ICE checks travel in the call, as audio (`Pair::pass_on`). So the switch drops them when the call is suspended.
2. After 2.5 s each such client checks all its pairs, every 48 ms. Checks by post rose from none to 12,000 a second, and loss from 60 to 100%.
3. Clients move to other pairs and restart ICE. Many of those pairs are refused as new, while new calls take the room.

Patch 1 sends checks by post always, as before admission. Loss then ended within a second in all seven runs, and 34, 38, 49% arrived during the overload, against 26, 19, 25.
With all patches `one-double-turn` met its aims (40% usable, 47% delivered; one run).

WebRTC has no lasting collapse: loss ended within 0.6 s, also after 10 s at twice the work. But with a quarter of its core a lane delivers only 2 to 14%, since reading what it drops takes all its time.

**Fix.** An admitted call's checks and their answers go by post, ahead of best effort, up to 4 kbit/s for each call. Any more travel in the call, as before.
The trial patch sent them under the user's one allowance, which a gateway with many calls would have used up, and then as best effort, which a congested link drops.

**Cost.** About two signals a second for each call.

**Tests.** `the_checks_of_an_admitted_call_do_not_travel_as_its_media`. Among [the findings' cases](../../../tests/outside/findings/README.md): `peak/at_peak.py overload`.
