# A stall in its first moments costs a TURN client without ICE up to 0.9 s more

Status: mended

**Found by** a second reader of the tests that [forgiving a wait only on evidence](../../decisions/clients/a-wait-is-forgiven-only-on-evidence.md) changed.

**How it shows.** The uplink stops for a second before the stream's clock rate is known. Once the backlog has gone, packets that are in time are dropped for up to 0.9 s. Two tests had allowed 20 packets, and now allow that time.

**Cause.** The rate is measured over up to three periods of 300 ms, and the highest counts until then. The earlier code forgave the wait after 100 ms, and so delivered late packets.

**Fix** (`rtp/src/age/clock_rate.rs`). The period after the stop had the backlog in it, and so showed no rate. It now begins once packets stop coming faster than any clock runs.

**Test.** `such_a_client_is_heard_within_twenty_packets_of_its_backlog` has the earlier limit, and no longer fails.
