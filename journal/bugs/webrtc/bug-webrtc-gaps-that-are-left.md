# Two rarer ways in which a stock client is without media for a second

Status: open

Each is from [the WebRTC sweep](../../experiments/what-breaks-the-first-promise-in-the-sweeps.md). No fix was tried for these. Two others were [a fall in MTU](../congestion/bug-a-fall-in-mtu-was-taken-for-congestion.md) and [a change of address](bug-a-standby-knew-only-the-old-address.md).

| seed | how it shows | cause |
|---|---|---|
| 73000551 | A site's only relay loses 59%. Video stops for 2 s, and audio goes on | Nobody repairs a stock client's last mile, so a frame of five packets is seldom whole. The party has no sibling to move to |
| 73002962 | Relays of 13 Mbit/s whose hosts stall. Video stops for seconds | Parties go to and fro between siblings, and [overfill one](bug-webrtc-fills-a-small-relay.md). Not traced further |

**Tests.** `known_issue_a_browsers_video_stops_at_a_lone_edge_that_loses_half` and `known_issue_a_browsers_video_stops_on_a_small_relay_whose_host_stalls`, in `crates/testing/sim/tests/recovery/swept.rs`.
