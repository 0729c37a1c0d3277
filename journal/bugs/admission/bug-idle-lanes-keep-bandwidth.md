# Idle lanes keep bandwidth that a dead sibling's calls need

Status: mended

**Found by** a tester, on real processes, at `cc437d93`.

**How it shows.** In a full site of two small relays with eight lanes, 2 of 6 calls lost their video for good when one died. With one lane none did.

**Cause.** Each lane is taken to use at least half of an even share, while the leader books the whole relay.

**Fix.** Lanes declare their use down to a tenth of a share. The floor of a half gives way, step by step, when the others need the bandwidth (`forward/load/lane_shares.rs`). Shares are as before until then.

**Cost.** A lightly loaded relay's lanes send each other more messages.

**Tests.** `an_idle_lane_gives_up_what_a_busy_one_needs`, and the case `load/idle_lanes.py eight`.
