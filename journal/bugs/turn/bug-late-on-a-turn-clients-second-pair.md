# A TURN client's queued packets were late once its media had moved to another pair

Status: mended

**Found by** a tester.

**How it showed.** A client with ICE, whose uplink took 1 s, moved its media to a pair that it had only checked. That pair delivered 51 packets a second late.

**Cause.** Each pair measured the uplink for itself, and a stream's first packet counts as having waited for nothing.

**Fix** (`turn/src/overlay/last_mile.rs`). At its first data, a pair of a client with ICE starts with what that client's other pairs have measured.

**Tests** (TURN stories). `a_queue_still_counts_when_a_client_of_ice_moves_to_another_pair`.
