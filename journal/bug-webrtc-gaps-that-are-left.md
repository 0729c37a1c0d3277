# Four rarer ways in which a stock client is without media for a second

Status: open

Each is from [the WebRTC sweep](what-breaks-the-first-promise-in-the-sweeps.md). No fix was tried, for want of time.

| seed | how it shows | cause |
|---|---|---|
| 73000551 | A site's only relay loses 59%. Video stops for 2 s, and audio goes on | Nobody repairs a stock client's last mile, so a frame of five packets is seldom whole. The party has no sibling to move to |
| 73002344 | The MTU of the only link, of 170 ms there and back, falls to 1,200. Video stops for 1.4 s | Not traced. Probably the trunk takes that long to find the new size, and no full packet passes meanwhile |
| 73001310 | A party changes its address, and its edge dies a second later. It waits for 1.04 s | Its standby knows only the old address until the party's next check |
| 73002962 | Relays of 13 Mbit/s whose hosts stall. Video stops for seconds | Parties go to and fro between siblings, and [overfill one](bug-webrtc-fills-a-small-relay.md). Not traced further |

**Tests.** The last four named `known_issue_a_browser…` in `crates/testing/sim/tests/recovery/swept.rs`.
