# A lost echo cost a data channel timely packets

Status: partly mended

**Found by** a tester. It came with [dating data by echoes](../turn/bug-a-report-first-in-a-stall-came-late.md).

**How it showed.** With RTTs of 100 ms and 5% of STUN lost, clients by ICE lost 1 to 4% of their data while they sent no RTP.

**Cause.** An echo that is lost looks like one that is stalled, until the next comes.

**Fix** (`ice/src/path/mod.rs`). A party that sends on a data channel, and no steady RTP, is sent each challenge twice for the next 8 s. No packet is dated otherwise than before.

**Cost.** Such a party answers twice as many challenges.

**What is left.** Timely data is dropped if both echoes are lost. One is still enough through TURN, or for RTCP without a data channel.

**Tests** (relay stories). `a_lost_echo_costs_a_data_channel_nothing`. Expected to fail: `known_issue_two_lost_echoes_in_a_row_cost_timely_data`.
