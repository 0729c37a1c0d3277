# Video stops while a site's only relay loses half of its packets

Status: partly mended

**How it showed.** Seed 31000092 of the sweep. Of two sites with one relay each, one relay loses 54% for 1.7 s, and video has gaps of up to 1.5 s.
That world breaks the promise on 6 of 12 seeds. At `84367a9` it did so on 6 of the same 12, with gaps of up to 2.9 s.

**Cause.** There are two.
- A frame of five packets is almost never whole, so video stops until its sender is told the minimum rate. The receiver's circuit breaker needs 270 ms, and its request must then cross the lossy relay too. That takes up to a second in all.
- The sender was told to send no video at all for up to 3.4 s, just after the loss had ended. Only a last mile's estimator says that, so it took the relay's loss for a narrow last mile. A relay knew of its own loss only from trunks in two directions, and this one has one.

**Fix for the second.** Where all its trunks lead one way, most of its callers' trunks being lossy counts as the other direction. The relay then tells them that the loss is its own.
Of 12 seeds, six had a gap of 1.0 to 3.4 s before, and one has, of 1.05 s. Of 21, five have, of 1.3 s at most.

**Cost.** If that link and most last miles are lossy at once, for separate reasons, the last miles' loss is not taken for congestion.

**Left.** The first cause. Telling senders the minimum at once was not tried; that message would cross the lossy relay too.
And the last relay of a whole fleet has no such trunk at all. When it loses 56%, five seeds of eight have gaps of 1.0 to 1.9 s, in audio too. That was not traced.

**Tests.** `a_relay_whose_trunks_all_lead_one_way_owns_up_to_its_loss` and `known_issue_video_stops_while_a_sites_only_relay_loses_half` in `crates/testing/sim/tests/found`.
`known_issue_media_stops_while_a_fleets_last_relay_loses_half` in `sim/tests/recovery`.
