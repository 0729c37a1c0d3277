# `quality` and `over_rate` give untrue figures

Status: open

**Found by** a tester.

**How it showed.** After an outage and a mute, every `quality` said 54% lost. Video in packets of 20,000 bytes, beyond its rate, lost 98%, and `quality` said 22%. A party at half its rate was offline for 2 s, and `over_rate` counted 140 packets.

**Cause.** `Quality::loss_since` falls back on the last loss when nothing was expected. `LossMeter::note` counts pieces, while a late packet counts once, and the edge drops single pieces. `Attachment::advance` counts all video that expired in the uplink's queue.

**Still to try.** This is untried. Give 0 when nothing was expected. Count an incomplete or late packet with all its pieces. Count expired video as over the rate only while the limit is `access`.

**Test.** Expected to fail, among [the findings' cases](../tests/outside/findings/README.md): `media/untrue_counts.py muted`, `media/untrue_counts.py pieces` and `media/untrue_counts.py over-rate`.
