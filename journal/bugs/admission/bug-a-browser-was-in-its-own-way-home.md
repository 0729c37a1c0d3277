# A browser that went home was denied the link that it held itself

Status: mended

**Found by** the WebRTC sweep, on seed 97100192.

**How it showed.** A site came back after an outage, and its browsers went home. Their calls then had minimum video for 2 s, though they all fitted.

**Cause.** The edge of a party that is away holds the link to its home. A browser's former edge carries its last packets for a second, and held that link meanwhile, though it had given up the route. The call's new route needs the same link, so it was counted twice, and denied.

**Fix.** An edge gives up the link together with the route (`edge/failover.rs`). That world broke the fourth promise on 24 seeds of 24, and now does on 2.

**Cost.** None is known.

**Test.** `a_browser_that_goes_home_is_not_in_its_own_way` (simulator).
