# Expired WebRTC credentials drew a flood of offers

Status: mended

**How it showed.** In a story, one user showed 24 expired credentials to the 8 relays of a site, twice a second. An admitted call on that site's link of 2.5 Mbit/s lost 915 packets in 10 s.

**Cause.** A relay can't tell such a credential from that of a long call, so it offers itself to the other candidates for as long as the checks go on.
Those offers went ahead of media, though no bandwidth was reserved for them. [A wider search](../webrtc/bug-a-webrtc-party-swings-after-a-removal.md) had just raised their number, to 8 for each site from 4 or fewer.

**Fix.** Between sites they are best effort, until the relay has heard that the call is admitted (`Agent::is_stray`). [A later fix](../failover/bug-unanswered-offers-went-ahead-of-media.md) covers other offers that nobody answers.

**What it cost.** On a full link, a relay that restarts during such a long call may need more offers before it can stand by again.

**Test.** `expired_credentials_draw_no_flood_of_signals_across_a_link`, in the relay's stories.
