# One TURN user took a link from admitted calls, or stalled the relay

Status: mended

**How it showed.** A user looped Allocate, CreatePermission for 32 far allocations, and release, within every quota. At 1.1 Mbit/s it cut another call's video to 4%. At 14 Mbit/s the relay grew by over 1 GB.

**Cause.** Quotas counted only what was held. Each call that opens sends signals, and the queue from a worker to a lane never drops one.

**Fix.** A user may start twice its quota of calls in 16 s. The bucket outlives its allocations.

**Cost.** A user who opens over 16 calls a second, after a burst of 256, gets 508. Many users together are still bounded only by the sum of their allowances.

**Test.** `a_user_that_releases_its_calls_can_open_only_so_many_more`, in `crates/core/turn/tests/stories/quotas.rs`.
