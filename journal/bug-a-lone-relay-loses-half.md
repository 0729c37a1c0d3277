# Video stops while a site's only relay loses half of its packets

Status: open

**How it showed.** Seed 31000092 of the sweep. Of two sites with one relay each, one relay loses 54% for 1.7 s, and video has gaps of up to 1.5 s.
That world breaks the promise on 6 of 12 seeds. At `84367a9` it did so on 6 of the same 12, with gaps of up to 2.9 s.

**Cause.** Four of 12 seeds show it now. The three that were traced have two causes.
- A frame of five packets is almost never whole, so video stops until its sender is told the minimum rate. The receiver's circuit breaker needs 270 ms, and its request must then cross the lossy relay too. That takes up to a second in all.
- In one, the sender was told to send no video at all for 1.3 s, just after the loss had ended. Only a last mile's estimator says that, so it took the relay's loss for a narrow last mile. A relay without siblings has no witness to excuse it.

**Tried.** Nothing. A relay that knows of its own loss could tell its senders the minimum at once.

**Test.** `known_issue_video_stops_while_a_sites_only_relay_loses_half` in `crates/testing/sim/tests/found`.
